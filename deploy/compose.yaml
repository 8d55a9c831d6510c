# A whole service on one machine, on the embedded stores. docs/deploying.md has the steps.
#
# The setup comes from a ceremony that this machine holds alone. Whoever controlled it then could forge
# proofs, so for proofs that others must trust, put a public ceremony's in its place: docs/setup.md.
x-shardproof: &shardproof
  image: ${SHARDPROOF_IMAGE:-shardproof}
  build: { context: .., dockerfile: deploy/Containerfile }

services:
  configure:
    <<: *shardproof
    entrypoint: [sh, -euc]
    command:
      - |
        [ ! -e /etc/shardproof/srs ] || exit 0
        [ -e config/tenants.toml ] || shardproof configure --hosts coordinator,localhost --tenants ${TENANTS:-tollgate} --out config
        rm -f 0.ceremony 1.ceremony srs
        shardproof ceremony new --gates ${GATES:-2^16} --out 0.ceremony
        shardproof ceremony contribute 0.ceremony --name compose --out 1.ceremony
        shardproof ceremony finish 1.ceremony --out srs
        cp config/ca.pem /srv/shardproof/
        cp config/coordinator.* config/receipts.key config/tenants.hashed.toml /etc/shardproof/
        cp srs /etc/shardproof/srs.new
        mv /etc/shardproof/srs.new /etc/shardproof/srs
    volumes: ["secrets:/var/lib/shardproof", "config:/etc/shardproof", "public:/srv/shardproof"]

  coordinator:
    <<: *shardproof
    command: [coordinator, --open-admission] # only this file's workers can reach port 7401
    environment:
      SHARDPROOF_DIR: /var/lib/shardproof
      SHARDPROOF_API: 0.0.0.0:7400
      SHARDPROOF_ALLOW_PLAIN_HTTP: "true" # port 7400 is published on loopback only
      SHARDPROOF_GATEWAY: 0.0.0.0:7401
      SHARDPROOF_ADVERTISE: http://localhost:7400
      SHARDPROOF_CELLS: ${CELLS:-1}
      SHARDPROOF_SRS: /etc/shardproof/srs
      SHARDPROOF_TENANTS: /etc/shardproof/tenants.hashed.toml
      SHARDPROOF_RECEIPT_KEY: /etc/shardproof/receipts.key
      SHARDPROOF_TLS_CERT: /etc/shardproof/coordinator.pem
      SHARDPROOF_TLS_KEY: /etc/shardproof/coordinator.key
    ports: ["127.0.0.1:7400:7400"]
    volumes: ["data:/var/lib/shardproof", "config:/etc/shardproof:ro"]
    depends_on: { configure: { condition: service_completed_successfully } }
    restart: unless-stopped

  worker:
    <<: *shardproof
    command: [worker]
    environment:
      SHARDPROOF_WORKER_DIR: /var/lib/shardproof
      SHARDPROOF_COORDINATORS: https://coordinator:7401
      SHARDPROOF_CA: /srv/shardproof/ca.pem
    volumes: ["public:/srv/shardproof:ro"]
    depends_on: { configure: { condition: service_completed_successfully } }
    restart: unless-stopped
    stop_grace_period: 1m
    deploy: { replicas: 2 }

  # Settlement, with `--profile settle`. A variable with no value here is taken from your shell.
  span:
    <<: *shardproof
    profiles: [settle]
    entrypoint: [sh, -euc]
    command: [exec shardproof span $$OPTIONS]
    environment:
      OPTIONS: ${SPAN_OPTIONS:-}
      SHARDPROOF_URL: http://coordinator:7400
      SHARDPROOF_TOKEN:
    init: true
    restart: unless-stopped

  relay:
    <<: *shardproof
    profiles: [settle]
    entrypoint: [sh, -euc]
    command: [exec shardproof relay $$OPTIONS]
    environment:
      OPTIONS: ${RELAY_OPTIONS:---spans}
      SHARDPROOF_URL: http://coordinator:7400
      SHARDPROOF_RELAY_METRICS: 0.0.0.0:7402
      SHARDPROOF_TOKEN:
      RPC_URL:
      SHARDPROOF_CHAIN_ID:
      PRIVATE_KEY:
      SHARDPROOF_ROLLUP:
      SHARDPROOF_REGISTRY:
      SHARDPROOF_VERIFIER:
    ports: ["127.0.0.1:7402:7402"]
    init: true
    restart: unless-stopped

volumes: { secrets: {}, config: {}, public: {}, data: {} }
