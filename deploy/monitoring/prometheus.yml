# A Prometheus for one cluster on plain machines. Workers are not scraped: they report to the
# coordinators, which publish their sums as embank_worker_*.
global:
  scrape_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: embank-coordinator
    static_configs:
      - targets: ["a:7410", "b:7410", "c:7410"]
  - job_name: embank-server
    static_configs:
      - targets: ["a:7411", "b:7411", "c:7411"]
