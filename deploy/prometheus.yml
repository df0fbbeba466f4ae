# Keep the targets that you run. Metrics have no password, so scrape them over loopback or a tunnel.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lanternvault
    static_configs:
      - { targets: ["127.0.0.1:7401"], labels: { role: node } }
      - { targets: ["127.0.0.1:7002"], labels: { role: verifier } }
      - { targets: ["127.0.0.1:7101"], labels: { role: decoder } }
      - { targets: ["127.0.0.1:9001"], labels: { role: gateway } }
