# Built from deploy/Containerfile, with its tag. Required.
image: ""
# A Secret with ca.pem, coordinator.pem, coordinator.key, receipts.key and tenants.hashed.toml. Required.
# Coordinators follow changes to its tokens and its certificate with no restart.
configSecret: ""
# A PersistentVolumeClaim that every coordinator can read, with the setup as the file `srs`. Required.
setupClaim: ""

# Who may join: a market's address, or else anybody who reaches the gateway.
market: ""
# openAdmission: workers then need no market and no ticket; that gain was not measured. Off, since anybody who reaches
# the gateway then sees witnesses, and has new identities for free: 144 such liars made a job of 2.7 s take 8.5 s
# (journal/guards.md). Turn it on if only your own machines reach the gateway, or witnesses are public.
openAdmission: false

# The stores are not part of this chart. With none, one coordinator keeps all on its own volume.
# Whoever can call etcd controls the service, so give https:// addresses of one that demands certificates.
# configSecret must then have etcd-ca.pem, etcd.pem and etcd.key too.
etcd: []
s3: { endpoints: [], bucket: shardproof, region: us-east-1 }
# A Secret whose keys become variables, such as SHARDPROOF_S3_ACCESS_KEY and SHARDPROOF_S3_SECRET_KEY.
environmentSecret: ""

# Once one leader is the limit, raise this to the number of coordinators. No cell can be removed. See docs/cells.md.
cells: 1
# The name of a file in configSecret that gives some cells stores of their own, such as cells.toml.
cellStores: ""

coordinator:
  replicas: 1
  storage: 100Gi
  resources: {}
  serviceAccountName: ""
  extraArgs: []
  # Each coordinator has a Service of its own, since workers dial them all. LoadBalancer opens it to a market.
  serviceType: ClusterIP
  # How tenants reach a coordinator, with $(POD_NAME) for its name. The default works inside the cluster.
  advertise: ""

# Workers inside the cluster have no tickets, so they need openAdmission.
worker:
  replicas: 0
  # Above 0, the workers follow the metric shardproof_wanted_cores, between `replicas` (at least 1) and so many.
  # An adapter must serve it as an external metric, with `metricLabels` if several services report it. See docs/autoscaling.md.
  maxReplicas: 0
  metricLabels: {}
  # Of each worker. It is required with maxReplicas. Request as many CPUs in `resources`.
  threads: 0
  resources: {}
  extraArgs: []

# Settlement: a `span` and a `relay` for each tenant that wants them, under any name. Each entry has
#   secret     a Secret whose keys become variables: SHARDPROOF_TOKEN, and for a relay RPC_URL and PRIVATE_KEY. Required.
#   args       its options
#   configMap  a ConfigMap whose files appear in /srv/shardproof, such as a --verifier-file
#   resources
# For example: spans: { prod: { secret: prod-token, args: [--size, "32"] } }
spans: {}
# For example: relays: { prod: { secret: prod-relay, args: [--spans, --chain-id, "1", --rollup, "0x..."] } }
relays: {}
