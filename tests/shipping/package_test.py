"""Installs the Debian packages into a scratch root with dpkg, and runs what they hold."""

import os
import platform
import re
import shutil
import signal
import sys
import tempfile
import unittest
from pathlib import Path

from network import BUILD, PATIENCE, REPOSITORY, Process, lay_out, run, scratch, start

CPP_PROGRAM = """
#include "clients/cpp/producer.h"
#include "clients/cpp/record_producer.h"
#include "clients/cpp/record_reader.h"
int main(int, char** argv) {
  using namespace tallyrun;
  const auto producer = client::Producer::open(*client::Node::at({argv[1]}), *ledger::read_key_file(argv[2]));
  const client::RecordProducer links_with_zstd{**producer};
  return (*producer)->save("from C++").ok() ? 0 : 1;
}
"""
PYTHON_PROGRAM = """
import sys, tallyrun
with tallyrun.Node(sys.argv[1]) as node, tallyrun.Subscriber(node) as subscriber:
    print(tallyrun.__file__, next(subscriber)[0].payload.decode())
"""


def dpkg(root: Path, *arguments):
    """The packages' scripts run too, and honour the root. What they depend on is on this machine instead."""
    (root / "var/lib/dpkg").mkdir(parents=True, exist_ok=True)
    (root / "etc").mkdir(exist_ok=True)
    options = (f"--root={root}", "--log=/dev/null", "--force-script-chrootless", "--force-depends", "--path-include=*")
    as_root = ["fakeroot"] if os.geteuid() else []
    run(*as_root, "dpkg", *options, *arguments, env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"})


def system_calls(group: str) -> set:
    if not group.startswith("@"):
        return {group}
    names = re.findall(r"^ +([@\w-]+)$", run("systemd-analyze", "syscall-filter", group), re.MULTILINE)
    return set().union(*map(system_calls, names))


class Packages(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="tallyrun-")))
        run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder)
        (cls.package,) = folder.glob("tallyrun_*.deb")
        cls.root = folder / "root"
        dpkg(cls.root, "--install", *folder.glob("*.deb"))
        cls.program, cls.unit = cls.root / "usr/bin/tallyrun", cls.root / "lib/systemd/system/tallyrun.service"

    def unit_values(self, key):
        return re.findall(f"^{key}=(.*)$", self.unit.read_text(), re.MULTILINE)

    def test_it_makes_a_user_and_depends_on_its_libraries(self):
        self.assertRegex((self.root / "etc/passwd").read_text(), "(?m)^tallyrun:.*nologin$")
        self.assertEqual((self.root / "var/lib/tallyrun").stat().st_mode & 0o777, 0o700)
        self.assertRegex(run("dpkg-deb", "--field", self.package, "Depends"), "libgrpc.*libsodium")

    def test_it_raises_the_limits_of_socket_buffers(self):
        settings = (self.root / "usr/lib/sysctl.d/30-tallyrun.conf").read_text()
        self.assertEqual(re.findall(r"(?m)^(\S+) = \d+$", settings), ["net.core.rmem_max", "net.core.wmem_max"])

    def test_the_program_is_hardened(self):
        layout = run("readelf", "--wide", "--program-headers", "--dynamic", self.program)
        self.assertRegex(layout, r"FLAGS_1.*\bNOW\b.*\bPIE\b")
        self.assertIn("GNU_RELRO", layout)
        self.assertRegex(layout, r"GNU_STACK.* RW +0x")
        imports = run("nm", "--dynamic", "--undefined-only", self.program)
        self.assertIn("__stack_chk_fail", imports)
        self.assertIn("__memcpy_chk", imports)
        # The power-loss tests watch `open`, and would not see the fortified variant.
        self.assertNotRegex(imports, r"__open(at)?(64)?_2")
        if platform.machine() == "x86_64":
            code = run("objdump", "--disassemble", "--no-show-raw-insn", self.program)
            self.assertTrue(re.search(r"sub +\$0x1000,%rsp\n.*\torq +\$0x0,\(%rsp\)", code), "no stack is probed")
            self.assertGreater(code.count("endbr64"), 1000)

    def test_nothing_in_it_starts_a_node(self):
        """No systemd runs here, so we read what the installation would ask of one."""
        scripts = (self.root / "var/lib/dpkg/info").glob("*tallyrun*inst")
        commands = re.sub(r"(?m)^#.*", "", "".join(script.read_text() for script in scripts))
        self.assertEqual(re.findall(r"\b(?:systemctl|service|deb-systemd-\w+|invoke-rc.d) .*", commands), ["systemctl daemon-reload"])
        units = {self.unit, self.unit.with_name("tallyrun-port.service")}
        self.assertEqual({file for file in self.root.glob("**/systemd/**/*") if not file.is_dir()}, units)

    def test_a_purge_keeps_keys_and_data(self):
        root = scratch(self)
        dpkg(root, "--install", self.package)
        precious = [root / "etc/tallyrun/member.key", root / "var/lib/tallyrun/origin"]
        for file in precious:
            file.touch()
        dpkg(root, "--purge", "tallyrun")
        self.assertEqual([file.exists() for file in (*precious, root / "usr/bin/tallyrun")], [True, True, False])

    def test_systemd_finds_the_unit_sound_and_hardened(self):
        for installed in self.unit.parent.iterdir():
            unit = scratch(self) / installed.name
            unit.write_text(installed.read_text().replace("=/usr/bin/", f"={self.root}/usr/bin/"))
            self.assertEqual(run("systemd-analyze", "verify", "--man=no", "--recursive-errors=no", unit), "")
        # Of 100. What is left is mostly that a network service uses the network.
        run("systemd-analyze", "security", "--offline=yes", "--threshold=15", self.unit)

    def test_the_units_command_serves_with_the_sample_and_within_the_units_filters(self):
        spare, peer = lay_out(self, 2)  # for their ports, and the peer's keys
        home, data = self.root / "etc/tallyrun", self.root / "var/lib/tallyrun"
        config, listen = home / "node.toml", re.findall(r'listen = "(.*)"', spare.config.read_text())
        address = listen[0].replace("127.0.0.1", "localhost")
        key = scratch(self) / "ledger.key"
        producer = "--producer", "ledger=" + run(self.program, "keygen", key).strip()
        run(self.program, "member", "create", home, "--name", "east", "--address", address, "--data", data, *producer)
        self.assertIn(str(data / "origin"), config.read_text())
        sample = (self.root / "usr/share/tallyrun/node.toml").read_text().replace('"/var/', f'"{self.root}/var/')
        config.write_text(sample.replace("127.0.0.1:7401", listen[1]).replace("127.0.0.1:7402", listen[2]))
        run(self.program, "roster", "remove", "node0", cwd=peer.home.parent)
        run(self.program, "roster", "add", "--amend", home / "entry.toml", cwd=peer.home.parent)
        governors = "governors/a.key", "governors/b.key"
        run(self.program, "roster", "sign", "--yes", "--key", *governors, cwd=peer.home.parent)
        for founder in (spare, peer):
            founder.start()
        peer.wait_until_ready()
        run(self.program, "roster", "apply", "--config", peer.config, cwd=peer.home.parent)
        spare.stop()
        run(self.program, "member", "format", "--config", config, "--roster", peer.home.parent / "roster.toml")

        (command,) = self.unit_values("ExecStart")
        command = [f"{self.root}{word}" if word.startswith("/") else word for word in command.split()]
        trace = scratch(self) / "trace"
        self.assertEqual(self.unit_values("RuntimeDirectoryPreserve"), ["yes"])  # or a crash would cost the mark
        runtime = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        tracer = "env", f"RUNTIME_DIRECTORY={runtime}", "strace", "--daemonize", "-fy", "-qq", "-o", trace
        node = Process(self, trace.with_name("log"), *tracer, *command)
        node.start()
        run(self.program, "status", "--config", config, "--wait", PATIENCE)
        node.send(signal.SIGHUP)
        run(self.program, "submit", "--config", config, "--key", key, "--wait", "all", "installed")
        self.assertEqual(run(self.program, "tail", "--config", config, "--raw", "-n", 1), "installed\n")
        self.assertEqual(node.stop(signal.SIGTERM), 0)
        self.assert_allowed(trace.read_text(), writable=(data, runtime))
        self.assertEqual(len(list(runtime.glob("*.mark"))), 1)

    def assert_allowed(self, trace: str, writable: tuple[Path, ...]):
        """No systemd runs here to enforce the unit, so we compare what the node did with what the unit allows."""
        allowed = set()
        for value in self.unit_values("SystemCallFilter"):
            named = set().union(*map(system_calls, value.lstrip("~").split()))
            allowed = allowed - named if value.startswith("~") else allowed | named
        used = set(re.findall(r"^\d+ +(\w+)\(", trace, re.MULTILINE))
        self.assertIn("fdatasync", used)
        self.assertEqual(used - allowed, set())
        families = set(re.findall(r"socket\((AF_\w+)", trace))
        self.assertEqual(families - set(self.unit_values("RestrictAddressFamilies")[0].split()), set())
        self.assertNotIn("PROT_WRITE|PROT_EXEC", trace)
        opened = re.findall(r'(?:<([^<>]*)>, )?"([^"]*)", O_(?:WRONLY|RDWR)', trace)
        written = [Path(directory, name) for directory, name in opened]
        self.assertEqual({any(map(Path(file).is_relative_to, writable)) for file in written}, {True})

    def test_both_clients_work_as_installed(self):
        (member,) = start(lay_out(self, 1))
        flags = run("pkg-config", "--cflags", "--libs", self.root / "usr/lib/pkgconfig/tallyrun.pc").split()
        run("g++", "-std=c++20", "-xc++", "-", "-o", member.home / "client", *flags, input=CPP_PROGRAM)
        run(member.home / "client", member.address, member.key_file)
        modules = self.root / "usr/lib/python3/dist-packages"
        printed = run(sys.executable, "-c", PYTHON_PROGRAM, member.address, env={"PYTHONPATH": modules})
        self.assertEqual(printed, f"{modules}/tallyrun/__init__.py from C++\n")

    def test_no_link_in_the_installed_documents_is_dead(self):
        folder = self.root / "usr/share/doc/tallyrun"
        text = "".join(page.read_text() for page in folder.glob("*.md"))
        links = set(re.findall(r"\]\((?!\w+:)([^)#]+)", text))
        self.assertIn("CHANGELOG.md", links)
        self.assertEqual([link for link in links if not (folder / link).exists()], [])

    def test_the_tarball_runs_a_network_in_an_empty_root(self):
        folder, root = scratch(self), scratch(self)
        run(sys.executable, REPOSITORY / "packaging/tarball.py", BUILD, folder)
        run("tar", "-xf", *folder.iterdir(), "-C", root)
        (top,) = root.iterdir()
        self.assertRegex(run("readelf", "--dynamic", top / "bin/tallyrun"), r"FLAGS_1.*\bNOW\b.*\bPIE\b")
        self.assertIn("openssl", (top / "share/doc/libraries/VERSIONS").read_text())
        self.assertIn("=/opt/tallyrun/bin/tallyrun node", (top / "etc/systemd/system/tallyrun.service").read_text())
        script = """ip link set lo up
                    "$@" up net --nodes 2 &
                    "$@" status --wait 120
                    "$@" submit --config net/node0/node.toml --wait all unpacked
                    "$@" tail --config net/node1/node.toml --raw --count 1"""
        isolated = "unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "sh", "-ec", script, "sh"
        said = run(*isolated, "chroot", root, f"{top.name}/bin/tallyrun", env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"})
        self.assertIn("unpacked", said.splitlines())

    def test_without_apt_make_says_what_is_missing(self):
        tools = scratch(self)
        for name in ("c++", "cmake", "make", "nproc", "pkg-config", "protoc", "sed"):
            (tools / name).symlink_to(shutil.which(name, path=os.defpath))
        said = run("make", "-C", REPOSITORY, "packages", env={"PATH": str(tools)}, expect=2)
        self.assertEqual(re.findall(r"in Debian, (\S+)\)", said), ["ninja-build", "protobuf-compiler-grpc"])

    def test_the_manual_renders_cleanly_and_has_every_command(self):
        page = self.root / "usr/share/man/man1/tallyrun.1.gz"
        text = run("man", "--warnings", "--local-file", page, env={"PATH": os.defpath, "MANWIDTH": "200"})
        self.assertNotIn("warning", text)
        for command in self.complete(""):
            self.assertIn(f"tallyrun {command}", text)
        self.assertRegex(text, r"tallyrun roster add-producer member producer\s+Let another key")
        self.assertRegex(text, r"--proposal.*\s+The proposal file")

    def complete(self, line):
        script = self.root / "usr/share/bash-completion/completions/tallyrun"
        press_tab = """source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
                       _tallyrun "$1" "${@: -1}" "${@: -2:1}"; echo "${COMPREPLY[@]}" """
        return run("bash", "-c", press_tab, script, self.program, *line.split(" ")).split()

    def test_the_shell_completes_commands_options_and_choices(self):
        self.assertEqual(self.complete("ver"), ["verify"])
        self.assertEqual(self.complete("roster add-"), ["add-producer"])
        self.assertEqual(self.complete("roster set east --we"), ["--weight"])
        self.assertEqual(self.complete("submit --wait m"), ["majority"])
        self.assertEqual(self.complete("node --config "), [])  # so the shell offers files


if __name__ == "__main__":
    unittest.main()
