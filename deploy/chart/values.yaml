# The text of the cluster's config.json: --set-file config=marrow/config.json
config: ""
# The text of each added server's file: --set-file added.server-5=marrow/server-5.json
added: {}
# The ids for which `retire-server` has returned.
retired: []

# A Secret with ca.pem, tokens.json, and each server-ID.pem and server-ID.key. It may have https.pem, https.key and restore.jsonl.
secret: tailwatch
# An existing volume claim that every zone can read, with the graph folder at its root.
graphClaim: tailwatch-graph

image: tailwatch:0.8.0
imagePullSecrets: []

# Of each server.
cores: 4
memory: 16Gi
disk: 100Gi
# It must honour fsync, and bind only once the pod has a node (WaitForFirstConsumer). Empty takes the default class.
storageClass: ""
javaOptions: ""

# The nodes' label whose values are the zones of `init --zones`.
zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
