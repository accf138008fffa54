# Four replicas, at proofjoin-0.proofjoin to proofjoin-3.proofjoin. See docs/operations.md.
apiVersion: v1
kind: Service
metadata: {name: proofjoin}
spec:
  clusterIP: None
  # A replica becomes ready only after it has reached a quorum of the others.
  publishNotReadyAddresses: true
  selector: {app: proofjoin}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
    - {name: admin, port: 7402}
---
# The ready replicas, for an ingress.
apiVersion: v1
kind: Service
metadata: {name: proofjoin-ready}
spec:
  selector: {app: proofjoin}
  ports:
    - {name: client, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: proofjoin}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: proofjoin}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: proofjoin}
spec:
  serviceName: proofjoin
  # This only starts pods. The member commands change the voters.
  replicas: 4
  # An ordered start would wait for the first pod, which has no quorum. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: proofjoin}
  template:
    metadata:
      labels: {app: proofjoin}
    spec:
      automountServiceAccountToken: false
      # For drain_delay, the open requests and a checkpoint.
      terminationGracePeriodSeconds: 60
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: proofjoin}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # The replica's directory is copied in once, through this container, because the replica's image has no tar.
        # A Secret cannot supply it: the replica updates members.json, and erases its key after its removal.
        - name: install
          image: busybox:1.37
          command: [sh, -c, "until [ -e /replica/installed ]; do sleep 1; done"]
          securityContext: &restricted
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: replica, mountPath: /replica}
      containers:
        - name: replica
          # Built from deploy/Dockerfile.
          image: proofjoin
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: admin, containerPort: 7402}
          # There is no liveness probe: a restart cures no missing quorum, and would interrupt a state sync.
          readinessProbe:
            httpGet: {path: /ready, port: admin}
            periodSeconds: 1
            failureThreshold: 2
          # The setting memory defaults to half of the limit, and a replica stays below twice that setting.
          resources:
            requests: {cpu: "2", memory: 6Gi}
            limits: {memory: 6Gi}
          securityContext: *restricted
          volumeMounts: *mounts
  volumeClaimTemplates:
    - metadata: {name: replica}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
