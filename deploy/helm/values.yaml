# The image that you built from deploy/Containerfile. A run uses only the nodes of one build, so never move its tag.
image: ""
imagePullSecrets: []

# The servers' Secret, which holds the folder that `idem cluster issue --role node` wrote.
credentials: idem-cluster

# The workers' Secret, which holds the folder that `idem cluster issue --role worker` wrote.
workerCredentials: idem-workers

# Set this for the first install. It lets servers with empty volumes begin the cluster, but only while the permit in their Secret
# lasts, which is an hour from `idem cluster init` or `idem cluster permit`. Changing it restarts nothing.
found: false

# Values of the label topology.kubernetes.io/zone. Each gets servers and workers of its own. With none, pods go anywhere.
zones: []

# How long a pod that is told to stop may take to hand its work over.
graceSeconds: 25

servers:
  # In each zone, if there are zones. Run `idem cluster remove` for a server before you lower this.
  replicas: 3
  cores: 4
  memory: 8Gi
  storage: 100Gi
  # A second volume, for the notes that show if the first has been restored. Never restore this one.
  stateStorage: 1Gi
  storageClassName: ""
  nodeSelector: {}
  tolerations: []

workers:
  # In each zone, if there are zones. It may be 0. Set it to null to leave it to an autoscaler.
  replicas: 0
  cores: 8
  memory: 16Gi
  storage: 100Gi
  nodeSelector: {}
  tolerations: []
