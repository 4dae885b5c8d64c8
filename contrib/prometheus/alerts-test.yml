# promtool test rules alerts-test.yml. All is well for ten minutes, and then the desk and the feed have every trouble.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - { series: 'lineside_subscriber_loss_notices_total{instance="desk7",name="panel"}', values: 0x20 1+1x20 }
      - { series: 'lineside_subscriber_idle_seconds{instance="desk7",name="panel"}', values: 0x20 30+30x20 }
      - { series: 'lineside_subscriber_topics_behind{instance="desk7",name="panel"}', values: 0x20 3x20 }
      - { series: 'lineside_subscriber_deaf{instance="desk7",name="panel"}', values: 0x20 2x20 }
      - { series: 'lineside_subscriber_packets_in_turn_total{instance="desk7",name="panel"}', values: 0+1000x41 }
      - { series: 'lineside_subscriber_packets_missed_total{instance="desk7",name="panel"}', values: 0+10x20 300+100x20 }
      - { series: 'lineside_subscriber_socket_overflow_drops_total{instance="desk7",name="panel"}', values: 0x20 50+50x20 }
      - { series: 'lineside_subscriber_dropped_unknown_key_total{instance="desk7",name="panel"}', values: 0x20 9+9x20 }
      - { series: 'lineside_subscriber_dropped_version_total{instance="desk7",name="panel"}', values: 7x41 }
      - { series: 'lineside_subscriber_unheard_hosts{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_over_budget{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_without_multicast{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_silent_lanes{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_times_forgotten_total{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_other_groups{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_unreachable_publishers{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_key_file_errors_total{instance="desk7",name="panel"}', values: 0x20 30+30x20 }
      - { series: 'lineside_publisher_key_file_errors_total{bus="lineside",name="south"}', values: 1x20 30+30x20 }
      - { series: 'lineside_subscriber_offenders_total{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_bad_publishers_file{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_lan_a_paths_down{instance="desk7",name="panel"}', values: 0x20 40x20 }
      - { series: 'lineside_subscriber_lan_a_interface_down{instance="desk7",name="panel"}', values: 0x20 1x20 }
      - { series: 'lineside_subscriber_lan_b_expected_total{instance="desk7",name="panel"}', values: 0+1000x41 }
      - { series: 'lineside_subscriber_lan_b_lost_total{instance="desk7",name="panel"}', values: 0+1x20 30+10x20 }
      - { series: 'lineside_publisher_idle_seconds{bus="lineside",name="north"}', values: 0x20 stale }
      - { series: 'lineside_publisher_window_full_total{bus="lineside",name="north"}', values: 0x20 5+5x20 }
      - { series: 'lineside_publisher_data_sent_total{bus="lineside",name="north"}', values: 0+1000x41 }
      - { series: 'lineside_publisher_repairs_sent_total{bus="lineside",name="north"}', values: 0+100x41 }
      - { series: 'lineside_publisher_catch_up_sent_total{bus="lineside",name="north"}', values: 0x20 2000+2000x20 }
      - { series: 'lineside_publisher_socket_datagrams_sent_total{bus="lineside",name="south"}', values: 0+1000x20 20000x20 }
      - { series: 'lineside_publisher_socket_send_failures_total{bus="lineside",name="south"}', values: 0+1x20 1000+1000x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="DeskLostMessages"}', value: 1 }
          - { labels: '{alertname="DeskStalled"}', value: 1 }
          - { labels: '{alertname="DeskBehind"}', value: 1 }
          - { labels: '{alertname="DeskHearsNoPublisher"}', value: 1 }
          - { labels: '{alertname="DeskOverflowing"}', value: 1 }
          - { labels: '{alertname="DeskNetworkLoss"}', value: 1 }
          - { labels: '{alertname="DeskMissesAPublisher"}', value: 1 }
          - { labels: '{alertname="DeskOverBudget"}', value: 1 }
          - { labels: '{alertname="DeskWithoutMulticast"}', value: 1 }
          - { labels: '{alertname="GroupTableFull"}', value: 1 }
          - { labels: '{alertname="SwitchForgetsGroups"}', value: 1 }
          - { labels: '{alertname="GroupsDiffer"}', value: 1 }
          - { labels: '{alertname="StrayPublisher"}', value: 1 }
          - { labels: '{alertname="BadPublishersFile"}', value: 1 }
          - { labels: '{alertname="BadKeyFile"}', value: 2 }
          - { labels: '{alertname="DeskCannotReachAPublisher"}', value: 1 }
          - { labels: '{alertname="LanDown"}', value: 1 }
          - { labels: '{alertname="LanLoss"}', value: 1 }
          - { labels: '{alertname="PublisherGone"}', value: 1 }
          - { labels: '{alertname="PublisherRefusingMessages"}', value: 1 }
          - { labels: '{alertname="PublisherCannotSend"}', value: 1 }
          - { labels: '{alertname="PublisherRepairingHeavily"}', value: 1 }
          - { labels: '{alertname="ProcessesDisagree"}', value: 1 }

  # One disk fails and another hangs, under a history and under an audit log.
  - interval: 30s
    input_series:
      - { series: 'lineside_publisher_history_failures_total{name="full"}', values: 0x20 60+60x20 }
      - { series: 'lineside_publisher_history_stalled_ms{name="hung"}', values: 0x20 30000+30000x20 }
      - { series: 'lineside_subscriber_audit_failures_total{name="full"}', values: 0x20 30+30x20 }
      - { series: 'lineside_subscriber_audit_stalled_ms{name="hung"}', values: 0x20 30000+30000x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="HistoryFailing"}', value: 2 }
          - { labels: '{alertname="AuditLogFailing"}', value: 2 }

  # A publisher whose host has a new address still sends heartbeats.
  - interval: 30s
    input_series:
      - { series: lineside_publisher_displaced, values: 1x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="PublisherCannotSend"}', value: 1 }]

  # Packets that a desk's own buffer dropped are not blamed on the network.
  - interval: 30s
    input_series:
      - { series: lineside_subscriber_packets_in_turn_total, values: 0+1000x40 }
      - { series: lineside_subscriber_packets_missed_total, values: 0+100x40 }
      - { series: lineside_subscriber_socket_overflow_drops_total, values: 0+100x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="DeskOverflowing"}', value: 1 }]

  # What was counted before the first scrape fires for a while. A few snapshots from an idle publisher do not.
  - interval: 30s
    input_series:
      - { series: lineside_subscriber_loss_notices_total, values: 1x40 }
      - { series: lineside_subscriber_offenders_total, values: 1x40 }
      - { series: lineside_publisher_data_sent_total, values: 5x40 }
      - { series: lineside_publisher_repairs_sent_total, values: 0x40 }
      - { series: lineside_publisher_catch_up_sent_total, values: 0+1x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="DeskLostMessages"}', value: 1 }
          - { labels: '{alertname="StrayPublisher"}', value: 1 }
      - { expr: ALERTS, eval_time: 15m, exp_samples: [] }

  # Processes that look alive, and are of no use. A watcher's notice for a spare member is no loss, and beacons are no data.
  - interval: 30s
    input_series:
      - { series: lineside_publisher_lapsed, values: 1x40 }
      - { series: lineside_publisher_loading, values: 1x40 }
      - { series: lineside_publisher_twin, values: 1x40 }
      - { series: lineside_publisher_memory_full_total, values: 0+1x40 }
      - { series: lineside_publisher_socket_send_failures_total, values: 0+600x40 }
      - { series: lineside_publisher_socket_datagrams_sent_total, values: 0+30x40 }
      - { series: lineside_subscriber_unread_ms, values: 0+30000x40 }
      - { series: lineside_subscriber_watches, values: 1x40 }
      - { series: lineside_subscriber_incomplete_watches, values: 1x40 }
      - { series: lineside_subscriber_loss_notices_total, values: 0+1x40 }
      - { series: lineside_subscriber_state_losses_total, values: 0x25 1x15 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="PublisherStale"}', value: 1 }
          - { labels: '{alertname="PublisherStillLoading"}', value: 1 }
          - { labels: '{alertname="PublisherHasATwin"}', value: 1 }
          - { labels: '{alertname="PublisherRefusingMessages"}', value: 1 }
          - { labels: '{alertname="PublisherCannotSend"}', value: 1 }
          - { labels: '{alertname="DeskStalled"}', value: 1 }
          - { labels: '{alertname="DeskIncomplete"}', value: 1 }
      - expr: count(ALERTS{alertname="DeskLostMessages"})
        eval_time: 15m
        exp_samples: [{ labels: '{}', value: 1 }]

  # A command with no --name may end, since its name cannot come back. It may not hang.
  - interval: 30s
    input_series:
      - { series: 'lineside_publisher_idle_seconds{name="host-17",one_off="true"}', values: 0 stale }
      - { series: 'lineside_publisher_idle_seconds{name="host-18",one_off="true"}', values: 0+30x40 }
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS)
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="PublisherGone",name="host-18"}', value: 1 }]

  # One of a host's two recorders dies, and is later started again. A desk that ends is no recorder.
  - interval: 30s
    input_series:
      - { series: 'lineside_subscriber_archiving{instance="store",address="1"}', values: 1x80 }
      - { series: 'lineside_subscriber_archiving{instance="store",address="2"}', values: 1x20 stale }
      - { series: 'lineside_subscriber_archiving{instance="store",address="3"}', values: _x40 1x40 }
      - { series: 'lineside_subscriber_archiving{instance="alone"}', values: 1x20 stale _x18 1x40 }
      - { series: 'lineside_subscriber_archiving{instance="desk7"}', values: 0x20 stale }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="RecorderGone",instance="store"}', value: 1 }
          - { labels: '{alertname="RecorderGone",instance="alone"}', value: 1 }
      - { expr: ALERTS, eval_time: 25m, exp_samples: [] }
