# The times suit the `production` profile.
groups:
  - name: every role
    rules:
      - alert: Down
        expr: up{job="lanternvault"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The {{ $labels.role }} does not answer. Its log ends with the reason."
      # Prometheus keeps the label `job` for itself, and renames ours.
      - alert: JobKeepsFailing
        expr: increase(job_runs_total{outcome="error"}[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The job {{ $labels.exported_job }} keeps failing. The log says why."

  - name: node
    rules:
      - alert: NodeUnchallenged
        expr: rate(node_proof_deadlines_count[2m]) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "No challenge arrives: the node is out of reach or not registered, or the ledger has halted."
      - alert: NodeMissesOpenings
        expr: increase(node_missing_openings_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "Openings are {{ $labels.reason }}, and each costs pay. Run `node status`."
      - alert: NodeNearDeadline
        expr: histogram_quantile(0.99, rate(node_proof_deadlines_bucket[10m])) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Proofs take over half the deadline. Take other work off the disks, or offer less."
      - alert: NodeDiskAbsent
        expr: node_absent_disks > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A disk is gone. Bring it back before its replicas are replaced at your expense."
      - alert: NodeNotHealing
        expr: node_wounded_replicas > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "Damaged replicas are not yet healed. Check the disk, and its room."
      - alert: NodeHoldsReleasedDataInTerm
        expr: node_trash_in_term_segments > 0
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "The node holds unpaid data that has neither ended nor been replaced. Keep the disks. If `status` shows no sector that is short of replicas, tell the treasury."

  - name: verifier
    rules:
      - alert: VerifierNotLevel
        expr: verifier_level == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "It is behind, is cut off or has lost its share, so it signs nothing. Its log says which."
      - alert: LedgerHalted
        expr: changes(verifier_height[2m]) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No block is finalized here. If others see the same, too many verifiers are down."
      # Blocks go on being finalized when every node is gone, so LedgerHalted does not cover this.
      - alert: NothingIsProved
        expr: verifier_proofs_stale > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The ledger has no fresh proofs, so no file is known to be safe. `lanternvault status` says why."
      - alert: DoubleVote
        expr: verifier_double_votes > 0
        labels: { severity: page }
        annotations:
          summary: "A verifier has contradicted itself. The log says which: have the treasury replace it."
      - alert: CheckpointsBehind
        expr: verifier_height - verifier_checkpoint_height > 5000
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Checkpoints are not being written. Check the disk."
      - alert: LedgerNeedsBackup
        expr: verifier_needs_backup > 0
        labels: { severity: ticket }
        annotations:
          summary: "Its log may not reach back to your last backup, so its local backup is the only one. Run `verifier backup`."
      - alert: VerifierBehindWitness
        expr: verifier_witnessed_height > verifier_height
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A witness holds a later block than it has. If the others say the same, the verifiers have been rolled back: see the log."
      - alert: VerifierStalls
        expr: rate(verifier_excuses_total[10m]) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Its own stalls keep making proofs late. Give it more CPU, or more link if verifier_link_queue_ms is above 0."
      # Among thousands of nodes some always are, so there raise the 0 above your usual level.
      - alert: UnderReplicated
        expr: verifier_under_replicated > 0
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "For longer than repair should take, some sectors have lacked a passing replica."
      # The same goes for this threshold.
      - alert: NodesUnproven
        expr: verifier_unproven_nodes > 0 and verifier_proofs_stale == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Some nodes hold replicas that have no fresh proofs. The dashboard lists them first."
      - alert: DataLost
        expr: verifier_lost_segments > 0
        labels: { severity: page }
        annotations:
          summary: "No node can serve some segments. Bring back any node that is offline, and have labs run `lanternvault audit`."
      - alert: RepairHasNowhereToGo
        expr: verifier_repairs_without_a_place > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Too few operators have a live node with room. Admit another."

  - name: gateway
    rules:
      - alert: CertificateExpiresSoon
        expr: tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The TLS certificate has under two weeks left. Replace its files: no restart is needed."
      - alert: CertificateAboutToExpire
        expr: tls_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: page }
        annotations:
          summary: "Within two days every lab is locked out. Replace the TLS certificate."
      - alert: GatewayHasNoSector
        expr: archive_open_sectors == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Uploads are refused: too few nodes have room, or the gateway has too little credit."
      - alert: GatewayIsClosed
        expr: catalogue_unread_sectors > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The gateway serves nothing, because it cannot read some sectors. Its log names them: bring a node of each back, or evict the nodes that are gone and name the sectors in `lost_sectors`."
      - alert: AccessLogLosesLines
        expr: increase(access_log_lost_lines_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Requests are served without being logged. Check the disk and the permissions of `access_log_dir`."
      - alert: GatewayCreditRunsOut
        expr: predict_linear(archive_balance_credits[1d], 7 * 86400) < 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "At this rate its credit is gone within a week. Buy more from the treasury."
      - alert: FilesAreNotRenewed
        expr: increase(renewal_lapsed_files_total[1d]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Files fell due and were not renewed. The log names their tenant and says why. If it lacks credit, tell it before the grace period ends."
      - alert: SilentSectorIsRenewed
        expr: increase(renewal_silent_sectors_total[1d]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The gateway pays for a sector in which no replica passes, and which would keep a rebuild closed. Its log names the nodes: start them, or evict those that are gone for good."
      - alert: GatewayFailsRequests
        expr: >
          sum by (instance) (rate(s3_response_seconds_count{status=~"5.."}[5m]))
          > 0.01 * sum by (instance) (rate(s3_response_seconds_count[5m]))
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of requests are refused or fail."
      - alert: ReceiptsAreSlow
        expr: histogram_quantile(0.99, rate(archive_receipt_seconds_bucket[30m])) > 30
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Receipts take over 30 s. `archive_stage_seconds` says where the time goes; `waiting` means that nodes lack pads."
