# Any other pod may preempt a worker, whose tasks then run elsewhere. So workers have no disruption
# budget. They have no probes either: they listen on no port, and a silent one loses its tasks.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: flashvec-worker
value: -5
preemptionPolicy: Never
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: flashvec-worker
spec:
  replicas: 4
  selector:
    matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: worker }
  template:
    metadata:
      labels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: worker }
      annotations: { cluster-autoscaler.kubernetes.io/safe-to-evict: "true" }
    spec:
      priorityClassName: flashvec-worker
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      # Add the taint of your spot machines.
      tolerations:
        - { key: cloud.google.com/gke-spot, operator: Exists }
        - { key: kubernetes.azure.com/scalesetpriority, operator: Exists }
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: worker
          image: flashvec
          args:
            - worker
            - --set=worker.id=$(POD_NAME)
            - --set=worker.threads=$(CPU_COUNT)
          env:
            - { name: FLASHVEC_CONFIG, value: "/etc/flashvec/cluster.toml:/etc/flashvec/secrets.toml" }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: CPU_COUNT, valueFrom: { resourceFieldRef: { resource: requests.cpu } } }
          # 2.25 GiB for each thread, and some for the process.
          resources:
            requests: { cpu: 4, memory: 10Gi }
            limits: { memory: 10Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/flashvec, readOnly: true }
      # Without the certificate, a worker has no access to etcd.
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: flashvec-config }
              - secret: { name: flashvec-secrets }
