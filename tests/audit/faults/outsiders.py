"""Stories of people who are no members: they listen, replay, dial, browse, and search what a node has written."""

import contextlib
import http.client
import itertools
import subprocess
import tomllib

from founding import GOVERNORS, HTTP_PORT, PRODUCERS, secret_of

from . import wiretap
from .changes import expect_stream
from .shipped import Command

PAGES = ("/", "/metrics", "/livez", "/readyz", "/status.json")
NO_PAGES = ("/member.key", "/../member.key", "/%2e%2e/roster.toml", "/node.toml")
METHODS = ("GET", "POST", "PUT", "PATCH", "DELETE")


def search(stage, place, contents, secrets):
    """For each as it is, and in hexadecimal."""
    forms = {form: name for name, secret in secrets.items() for form in (secret, secret.hex().encode(), secret.hex().upper().encode())}
    size, found = 0, set()
    for content in contents:
        size += len(content)
        found.update(name for form, name in forms.items() if form in content)
    stage.note("search", place=place, bytes=size, found=sorted(found))


def contents_of(files):
    for file in files:
        with contextlib.suppress(FileNotFoundError):  # It has been trimmed.
            yield file.read_bytes()


def key_files(host):
    return [*(host.home / f"{name}.key" for name in ("member", *PRODUCERS)), *(host.home.parent / f"{name}.key" for name in GOVERNORS)]


def secrets_of(host):
    return {file.name: secret_of(file) for file in key_files(host)}


def browse(stage, member):
    for method, path in itertools.product(METHODS, PAGES + NO_PAGES):
        with contextlib.closing(http.client.HTTPConnection(stage.wires.hosts[member], HTTP_PORT, timeout=60)) as connection:
            connection.request(method, path)
            response = connection.getresponse()
            stage.note("http", method=method, path=path, listed=path in PAGES, status=response.status)
            yield response.read()


def listen_and_browse(stage):
    """While the node exchanges its keys, and while a payment spreads whose text is known."""
    (member,) = stage.pick(1)
    host, text = stage.hosts[member], f"a confidential payment of {stage.random.getrandbits(64)}"
    secrets = {**secrets_of(host), "payment": text.encode()}
    with wiretap.tapped(member) as start:
        with stage.down("kill", member):
            pass
        stage.expect_progress()
    search(stage, "a start's packets", start.packets, secrets)

    def copy_a_payment():
        with wiretap.tapped(member) as payment:
            Command(stage, member).submit(text)
        return not payment.missed and payment.packets

    search(stage, "a payment's packets", stage.wait_until(copy_a_payment) or (), secrets)
    search(stage, "HTTP", browse(stage, member), secrets)
    search(stage, "its log", [host.log().encode()], secrets)


def replay_the_dead(stage):
    """What it once sent must not keep it alive, nor revive it at a node that has restarted since."""
    member, other = stage.pick(2)
    with wiretap.tapped(member) as copied:
        stage.linger(2, 3)
    with stage.down("kill", member), wiretap.replaying(copied.packets, stage.wires.hosts[member], stage.random):
        stage.expect_signal(f"{member} is silent", stage.others(member))
        with stage.down("kill", other):
            pass
        stage.expect_progress(member)
        stage.expect_signal(f"{member} is silent", stage.others(member))


def dial_with_every_key(stage):
    """With a dead member's, the keys of the session are known, and can be looked for."""
    dead, member = stage.pick(2)
    host, operator = stage.hosts[member], stage.operator
    folder, retired = host.home.parent, secret_of(stage.hosts[dead].home / "member.key")
    operator.begin_rotation(dead)
    operator.finish_rotation(dead)
    former = operator.admit()
    stage.wait_until(lambda: host.next_sequence(former) > 1)
    operator.destroy(former)
    operator.remove(former)
    expect_stream(stage, former, "open")
    operator.close(former)
    operator.close(former, trim=True)  # Until then it may ask for the rosters.
    network = bytes.fromhex(tomllib.loads((folder / "roster.toml").read_text())["network"])
    keys = {
        "stranger": stage.random.randbytes(32),
        "producer": secret_of(stage.hosts[dead].home / "hasty.key"),
        "governor": secret_of(folder / f"{GOVERNORS[0]}.key"),
        "former member": secret_of(folder / f"member{former}/member.key"),
        "retired": retired,
        "member": secret_of(stage.hosts[dead].home / "member.key"),
    }
    with stage.down("kill", dead):
        for name, secret in keys.items():
            caller = former if name == "former member" else dead
            session = wiretap.dial(stage.wires.hosts[member], network, secret, key_number=200 + (caller > member))
            stage.note("dial", key=name, session=bool(session))
    stage.expect_progress()
    secrets = {**secrets_of(host), **{f"session key {number}": key for number, key in enumerate(session)}}
    search(stage, "its files", contents_of([*host.files(), folder / "roster.toml", host.home / "entry.toml"]), secrets)


def overwrite_keys(stage):
    (member,) = stage.pick(1)
    host = stage.hosts[member]
    secrets = secrets_of(host)
    for command in (("keygen", host.home / "member.key"), ("member", "create", host.home, "--name", "other", "--address", "other:1")):
        code = subprocess.run([host.program, *command], capture_output=True).returncode
        stage.note("overwriting", command=command[0], code=code, intact=secrets_of(host) == secrets)
    for file in key_files(host):
        stage.note("key_file", name=file.name, mode=file.stat().st_mode & 0o777)


ALL = (listen_and_browse, replay_the_dead, dial_with_every_key, overwrite_keys)
