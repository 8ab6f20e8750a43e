# The one address that applications need. It leads to a ready node, which names all others.
apiVersion: v1
kind: Service
metadata:
  name: flashvec
spec:
  selector: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: node }
  ports:
    - { name: native, port: 7001 }
    - { name: grpc, port: 7002 }
    - { name: https, port: 7003 }
---
# Nodes must reach each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: flashvec-node
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: node }
  ports:
    - { name: native, port: 7001 }
    - { name: grpc, port: 7002 }
    - { name: https, port: 7003 }
---
# A shard has at least two replicas, which may be on any two nodes.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: flashvec-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: node }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: flashvec-node
spec:
  serviceName: flashvec-node
  replicas: 3
  # A node may need the others to start. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 15
  selector:
    matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: node }
  template:
    metadata:
      labels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: node }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Running queries take up to 65 s.
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: node }
      containers:
        - name: node
          image: flashvec
          args:
            - serve
            - --set=node.id=$(POD_NAME)
            - --set=node.advertised_host=$(POD_NAME).flashvec-node.flashvec.svc
            - --set=node.threads=$(CPU_COUNT)
            - --set=security.tls_certificate_file=/etc/flashvec/tls.crt
            - --set=security.tls_key_file=/etc/flashvec/tls.key
          env:
            - { name: FLASHVEC_CONFIG, value: "/etc/flashvec/cluster.toml:/etc/flashvec/secrets.toml:/etc/flashvec/callers.toml" }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: CPU_COUNT, valueFrom: { resourceFieldRef: { resource: requests.cpu } } }
          ports:
            - { name: native, containerPort: 7001 }
            - { name: grpc, containerPort: 7002 }
            - { name: https, containerPort: 7003 }
          # The first start allocates the drive files before it listens.
          startupProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            timeoutSeconds: 10
            failureThreshold: 6
          # The Service stops sending new connections before the node closes its ports.
          lifecycle:
            preStop:
              exec: { command: [sleep, "5"] }
          # A CPU limit would pause the serving threads. docs/capacity.md sizes the memory.
          resources:
            requests: { cpu: 4, memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/flashvec, readOnly: true }
            - { name: drive0, mountPath: /drive0 }
            - { name: drive1, mountPath: /drive1 }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: flashvec-config }
              - secret: { name: flashvec-secrets }
              - secret: { name: flashvec-callers }
              - secret: { name: flashvec-tls }
  # One local volume for each physical drive.
  volumeClaimTemplates:
    - metadata: { name: drive0 }
      spec:
        storageClassName: local-nvme
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
    - metadata: { name: drive1 }
      spec:
        storageClassName: local-nvme
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
