# Host names that Java does not take

**Problem.** `init` refused `stack_tw`, as Docker Swarm names a service. It took `tw-0.tw.prod.test.`, and then `found` and `status` failed on the last dot. An independent trial by a model found both.

**Causes.** `java.net.URI` has no host for a name with an underscore, or whose last label begins with a digit (`web.1`), and `HttpClient` refuses such a URL. The JDK's TLS refuses an underscore or a last dot, in the name that it sends and in the one that it checks.

| Option for the client | Against it |
| --- | --- |
| Refuse such names | Users do not choose them |
| `HttpURLConnection` for those hosts | By reading: a second path for every request, with five kept connections a host and no limit on a request's whole time |
| Check the name that all servers share | It fails for a balancer, or for certificates of the user's own |
| **Call the address, and check the name in the trust manager** | The server gets an address as `Host`, and no name in TLS |

A last dot is dropped for HTTP and in certificates, so a balancer still sees the name. A resolver may then try its search list first. Servers look each other up with the dot.
Between servers, a name that the JDK cannot check gives way to the shared one. They check the authority, and the greeting checks the id.

`Hosts` is the one place that says what a host is.

**Tests.** `HostsTest`. `HostNamesTest` runs three servers with such names, and shows that a certificate for another name is still refused.
