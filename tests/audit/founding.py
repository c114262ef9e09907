"""Makes a network's keys, roster and configurations, with the commands that the documents give."""

import json
import subprocess

PEER_PORT = 7400
API_PORT = 7401
HTTP_PORT = 7402
SECOND_SITE = 10  # A second node has ports that are so much higher.
API_NAME = "audit"  # This certificate serves every node, and has every role.
ROLES = ("submitter", "reader", "operator", "nobody")  # Each has a certificate of that name.
GUESTS = 11  # Members that join and leave during a run.
SHIPPED = "shipped"  # The product's own clients are given the key of this producer, or of a later one.
PRODUCERS = ("hasty", "careful", "skipping", SHIPPED)
GOVERNORS = ("ada", "ben", "cy")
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
tls_client_ca = "../clients.crt"
submitters = ["audit", "submitter"]
readers = ["audit", "reader"]
operators = ["audit", "operator"]

[http]
listen = "0.0.0.0:{http_port}"

[storage]
origin_log = "{data}/origin"
replicas = "{data}/replicas"
"""


def run_in(folder, *command):
    done = subprocess.run(command, cwd=folder, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout.strip()


def secret_of(key):
    return bytes.fromhex(key.read_text())


def create_member(program, folder, name, host, data):
    run_in(folder, program, "member", "create", name, "--name", name, "--address", f"{host}:{PEER_PORT}")
    (folder / name / "node.toml").write_text(CONFIGURATION.format(link=LINK_MBIT_S, port=API_PORT, http_port=HTTP_PORT, data=data))


def add_producers(program, folder, name):
    for producer in PRODUCERS:
        public = run_in(folder, program, "keygen", f"{name}/{producer}.key")
        run_in(folder, program, "roster", "add-producer", "--amend", name, producer, "--key", public)


def sign(program, folder, governors=GOVERNORS[:2]):
    """Has the governors sign the proposal, each by itself, and makes it the roster's file."""
    for name in governors:
        run_in(folder, program, "roster", "sign", "--yes", "--key", f"{name}.key")
    run_in(folder, program, "roster", "apply", "--offline")


def certify(folder, file, name, other_names):
    run_in(
        folder,
        *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30".split(),
        *f"-keyout {file}.key -out {file}.crt -subj /CN={name}".split(),
        *f"-addext subjectAltName={other_names}".split(),
    )
    with open(folder / "clients.crt", "a") as trusted:
        trusted.write((folder / f"{file}.crt").read_text())


def found(program, folder, hosts, data="disk/data"):
    folder.mkdir(parents=True)
    names = [f"member{member}" for member in range(len(hosts))]
    for name, host in zip(names, hosts):
        create_member(program, folder, name, host, data)
    governors = [f"--governor={name}={run_in(folder, program, 'keygen', f'{name}.key')}" for name in GOVERNORS]
    run_in(folder, program, "roster", "create", *governors, *(f"{name}/entry.toml" for name in names))
    run_in(folder, program, "roster", "set-retention", "--amend", f"{RETENTION_S} s")
    for name in names:
        add_producers(program, folder, name)
    sign(program, folder)
    addresses = (("IP:" if host[0].isdigit() else "DNS:") + host for host in (API_NAME, "127.0.0.1", *hosts))
    certify(folder, "api", API_NAME, ",".join(addresses))
    for role in ROLES:  # Only the common name may count, so each also claims the name that has every role.
        certify(folder, f"role-{role}", role, f"DNS:{API_NAME}")
    facts = {"members": len(hosts), "retention_s": RETENTION_S}
    (folder / "network.json").write_text(json.dumps(facts))


def invite(program, folder, member, host, data="disk/data"):
    """Proposes a guest."""
    name = f"member{member}"
    create_member(program, folder, name, host, data)
    run_in(folder, program, "roster", "add", f"{name}/entry.toml")
    add_producers(program, folder, name)
