# Scrapes a cluster made by `holdout init`. See docs/monitoring.md.
# For the demo, or any cluster without keys, use http and leave out the two logins.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: holdout
    honor_labels: true
    scheme: https
    basic_auth: &login {username: prometheus, password_file: prometheus.secret}
    tls_config: &trust {ca_file: authority.crt}
    # Any log or gateway lists the processes, as the layout has them now.
    # Prometheus keeps the last list while this one is down, but not across its own
    # restart: so use a name that leads to several, or repeat the entry.
    http_sd_configs:
      - url: https://nyc.example.com:7101/cluster/targets
        basic_auth: *login
        tls_config: *trust
