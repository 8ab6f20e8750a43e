# See docs/guides/kubernetes.md.
# The host names in cluster.toml, node.yaml and the certificate have the namespace.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: flashvec
resources: [controller.yaml, node.yaml, worker.yaml]
images:
  - { name: flashvec, newName: registry.example.com/flashvec, newTag: 0.6.0 }
# A change of the file restarts the pods, one at a time.
configMapGenerator:
  - { name: flashvec-config, files: [cluster.toml] }
