rule_files: [alerts.yaml]

scrape_configs:
  # Every node's own figures. They need no key.
  - job_name: varve
    static_configs:
      - targets: [store-1:9400, store-2:9400, store-3:9400]

  # What `varve status` says. Each scrape asks the whole cluster, so name two gateways, in two zones, and no more.
  # The key needs no rights: varve key create prometheus
  - job_name: varve-cluster
    metrics_path: /v1/metrics
    scrape_interval: 1m
    scrape_timeout: 30s
    scheme: https
    tls_config: {ca_file: /etc/prometheus/varve.ca.pem}
    basic_auth: {username: ACCESS_KEY, password_file: /etc/prometheus/varve.secret}
    static_configs:
      - targets: [store-1:9400, store-2:9400]
