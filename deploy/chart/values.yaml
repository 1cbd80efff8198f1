# The text of the cluster's config.json: --set-file config=marrow/config.json
config: ""
# The commands keep these three in the cluster's folder: -f marrow/chart-values.json
# The text of each added server's file, the ids for which `retire-server` has returned, and the zones of `set-zones` by id.
added: {}
retired: []
zones: {}

# A Secret with ca.pem, tokens.json, and each server-ID.pem and server-ID.key. It may have https.pem, https.key and a small restore.jsonl.
secret: tailwatch
# An existing volume claim that every zone can read, with the graph folder at its root.
graphClaim: tailwatch-graph
# Another such claim, with restore.jsonl at its root, since a Secret holds only 1 MiB.
restoreClaim: ""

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
