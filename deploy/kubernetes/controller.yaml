apiVersion: v1
kind: Service
metadata:
  name: flashvec-controller
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: controller }
  ports:
    - { name: grpc, port: 7010 }
    - { name: https, port: 7011 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: flashvec-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: controller }
---
# Controllers have no state of their own. A StatefulSet gives them the names in cluster.toml.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: flashvec-controller
spec:
  serviceName: flashvec-controller
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: controller }
  template:
    metadata:
      labels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: controller }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: flashvec, app.kubernetes.io/component: controller }
      containers:
        - name: controller
          image: flashvec
          args:
            - controller
            - --set=security.tls_certificate_file=/etc/flashvec/tls.crt
            - --set=security.tls_key_file=/etc/flashvec/tls.key
          env:
            # `kubectl exec POD -- flashvec status` uses it too.
            - name: FLASHVEC_CONFIG
              value: /etc/flashvec/cluster.toml:/etc/flashvec/secrets.toml:/etc/flashvec/callers.toml:/etc/flashvec/admin.toml
          ports:
            - { name: grpc, containerPort: 7010 }
            - { name: https, containerPort: 7011 }
          # A standby is ready too. DNS may give the pod's previous address for 30 s, and an
          # eviction does not wait for minReadySeconds.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz }
            initialDelaySeconds: 30
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: { cpu: 1, memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/flashvec, readOnly: true }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: flashvec-config }
              - secret: { name: flashvec-secrets }
              - secret: { name: flashvec-callers }
              - secret: { name: flashvec-tls }
              - secret: { name: flashvec-admin }
