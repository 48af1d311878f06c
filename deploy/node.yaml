# The settings of one node. Each is a flag of `varve serve`, and docs/reference.md lists them all.
# The environment overrides them, as in VARVE_ZONE=rack-2.

dir: /var/lib/varve
listen: ":9400"
token-file: /etc/varve/token
log-format: json

# These two are each node's own, and are fixed once it has joined.
name: store-1
zone: rack-1

# The same three nodes, in three zones, on every node.
join: [store-1:9400, store-2:9400, store-3:9400]

# Where others reach this node, if not at its host name.
# advertise: 192.0.2.11:9400

# Only for a cluster of one or two meta nodes, which otherwise serves nobody after a restart.
# single-voter: true
