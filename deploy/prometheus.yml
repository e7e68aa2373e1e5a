global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerlog
    scheme: https
    tls_config: &tls # Make these files with: ledgerlog certs client prometheus --role read
      ca_file: certs/ca.crt
      cert_file: certs/prometheus.crt
      key_file: certs/prometheus.key
    static_configs:
      - targets:
          - ledger0.example.com:7400
          - ledger1.example.com:7400
          - ledger2.example.com:7400
          - ledger3.example.com:7400
          - ledger4.example.com:7400

  - job_name: ledgerlog-front
    scheme: https
    tls_config: *tls
    static_configs:
      - targets: [] # the fronts, if there are any, such as front-east-1.example.com:7400
