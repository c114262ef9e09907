"""Makes a network's keys, roster and configurations, with the commands that the documents give."""

import json
import subprocess

PEER_PORT = 7400
API_PORT = 7401
API_NAME = "audit"  # The one certificate serves every node and every client.
PRODUCERS = ("hasty", "careful")
RETENTION_S = 15  # Short, so that trimming goes on during the faults.
LINK_MBIT_S = 40

CONFIGURATION = """\
[member]
key = "member.key"
roster = "../roster.toml"

[network]
uplink = "{link} Mbit/s"
downlink = "{link} Mbit/s"

[api]
listen = "0.0.0.0:{port}"
tls_certificate = "../api.crt"
tls_key = "../api.key"
tls_client_ca = "../api.crt"

[storage]
origin_log = "{data}/origin"
replicas = "{data}/replicas"
retention = "{retention} s"
"""


def found(program, folder, hosts, data="disk/data"):
    def run(*command):
        done = subprocess.run(command, cwd=folder, check=True, text=True, capture_output=True)
        return done.stdout

    folder.mkdir(parents=True)
    names = [f"member{member}" for member in range(len(hosts))]
    for name, host in zip(names, hosts):
        run(program, "member", "create", name, "--name", name, "--address", f"{host}:{PEER_PORT}")
        (folder / name / "node.toml").write_text(
            CONFIGURATION.format(link=LINK_MBIT_S, port=API_PORT, data=data, retention=RETENTION_S)
        )
    run(program, "keygen", "operator.key")
    run(program, "roster", "create", *(f"{name}/entry.toml" for name in names))
    for name in names:
        for producer in PRODUCERS:
            public = run(program, "keygen", f"{name}/{producer}.key").strip()
            run(program, "roster", "add-producer", name, producer, "--key", public)
    run(
        *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30".split(),
        *f"-keyout api.key -out api.crt -subj /CN={API_NAME}".split(),
        *f"-addext subjectAltName=DNS:{API_NAME},IP:127.0.0.1".split(),
    )
    facts = {"members": len(hosts), "retention_s": RETENTION_S}
    (folder / "network.json").write_text(json.dumps(facts))
