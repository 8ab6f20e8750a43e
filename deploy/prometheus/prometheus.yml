# For the cluster of docs/guides/deployment.md. The alert rules rely on the two job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: flashvec-node
    scheme: https
    tls_config: { ca_file: /etc/prometheus/flashvec-ca.pem }
    authorization: { credentials_file: /etc/prometheus/flashvec-query-token }
    static_configs:
      - targets: ["host1:7003", "host2:7003", "host3:7003"]

  - job_name: flashvec-controller
    scheme: https
    tls_config: { ca_file: /etc/prometheus/flashvec-ca.pem }
    authorization: { credentials_file: /etc/prometheus/flashvec-query-token }
    static_configs:
      - targets: ["host1:7011", "host2:7011", "host3:7011"]
