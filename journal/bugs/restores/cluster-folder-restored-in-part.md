# `cluster` began anew beside the data of a folder that was restored in part

Status: fixed.

**Found by.** Reading, and then shown on real servers.

**How it showed.** With `config.json` and only an added server's data, it founded an empty cluster and said that it was ready. Without `config.json` it wrote a new one, and failed. Without `server-3.json` it left that server off, and the others waited for its disk and offered `accept-loss`.

**Cause.** The command looked only at the data of the servers that the folder lists.

**Fix.** It refuses a folder that has the data of a server that it does not list, names the missing file, and changes nothing.

`init` likewise called the keys of an interrupted `init` a cluster. It still refuses them, since they may be a real cluster's, but now says what they are and what to do.

**Cost.** None.

**Test.** `BadInputTest`.
