# For `promtool test rules`. Its clock starts at 0.
rule_files:
  - ../deploy/alerts.yml

tests:
  - name: a certificate with 13 days left is worth a ticket, and one with a day a page
    interval: 1m
    input_series:
      - { series: 'tls_expiry_timestamp_seconds{instance="60 days"}', values: 5184000x2 }
      - { series: 'tls_expiry_timestamp_seconds{instance="13 days"}', values: 1123200x2 }
      - { series: 'tls_expiry_timestamp_seconds{instance="1 day"}', values: 86400x2 }
    promql_expr_test:
      - expr: count by (instance, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{instance="13 days", severity="ticket"}', value: 1 }
          - { labels: '{instance="1 day", severity="ticket"}', value: 1 }
          - { labels: '{instance="1 day", severity="page"}', value: 1 }

  - name: silence, a first miss, a halt and refusals fire, and their healthy twins do not
    interval: 1m
    input_series:
      - { series: 'node_proof_deadlines_count{instance="well"}', values: 0+200x20 }
      - { series: 'node_proof_deadlines_count{instance="ill"}', values: 0+200x5 1000x15 }
      - { series: 'node_missing_openings_total{instance="well"}', values: 3x20 }
      - { series: 'node_missing_openings_total{instance="ill"}', values: 0x15 1x5 }
      - { series: 'verifier_height{instance="well"}', values: 0+300x20 }
      - { series: 'verifier_height{instance="ill"}', values: 0+300x5 1500x15 }
      - { series: 'verifier_proofs_stale{instance="well"}', values: 0x20 }
      - { series: 'verifier_proofs_stale{instance="ill"}', values: 0x17 1x2 }
      - { series: 's3_response_seconds_count{instance="well", status="200"}', values: 0+1000x20 }
      - { series: 's3_response_seconds_count{instance="well", status="503"}', values: 0+1x20 }
      - { series: 's3_response_seconds_count{instance="ill", status="200"}', values: 0+1000x20 }
      - { series: 's3_response_seconds_count{instance="ill", status="503"}', values: 0+50x20 }
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{instance="ill", alertname="NodeUnchallenged"}', value: 1 }
          - { labels: '{instance="ill", alertname="NodeMissesOpenings"}', value: 1 }
          - { labels: '{instance="ill", alertname="LedgerHalted"}', value: 1 }
          - { labels: '{instance="ill", alertname="NothingIsProved"}', value: 1 }
          - { labels: '{instance="ill", alertname="GatewayFailsRequests"}', value: 1 }

  - name: files that were not renewed are worth a ticket
    interval: 1m
    input_series:
      - { series: 'renewal_lapsed_files_total{instance="well"}', values: 7x5 }
      - { series: 'renewal_lapsed_files_total{instance="ill"}', values: 0 0 3x3 }
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{instance="ill", alertname="FilesAreNotRenewed"}', value: 1 }

  - name: a sector that is renewed although its nodes are silent is worth a ticket
    interval: 1m
    input_series:
      - { series: 'renewal_silent_sectors_total{instance="well"}', values: 0x5 }
      - { series: 'renewal_silent_sectors_total{instance="ill"}', values: 0 0 1 1 1 1 }
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{instance="ill", alertname="SilentSectorIsRenewed"}', value: 1 }

  - name: a catalogue that lacks a sector is worth a page
    interval: 1m
    input_series:
      - { series: 'catalogue_unread_sectors{instance="well"}', values: 0x5 }
      - { series: 'catalogue_unread_sectors{instance="ill"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{instance="ill", alertname="GatewayIsClosed"}', value: 1 }

  - name: a log that is cut off from its backup or behind a witness raises an alert
    interval: 1m
    input_series:
      - { series: 'verifier_needs_backup{instance="well"}', values: 0x5 }
      - { series: 'verifier_needs_backup{instance="ill"}', values: 1x5 }
      - { series: 'verifier_height{instance="well"}', values: 1000+300x5 }
      - { series: 'verifier_height{instance="ill"}', values: 1000+300x5 }
      - { series: 'verifier_witnessed_height{instance="well"}', values: 900x5 }
      - { series: 'verifier_witnessed_height{instance="ill"}', values: 9000x5 }
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{instance="ill", alertname="LedgerNeedsBackup"}', value: 1 }
          - { labels: '{instance="ill", alertname="VerifierBehindWitness"}', value: 1 }
