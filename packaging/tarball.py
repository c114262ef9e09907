"""Packs the node with every library that it needs, for any Linux of this architecture: tarball.py BUILD FOLDER"""

import os
import platform
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

# A token's module may ask for these parts of the C library, and the host's would not fit ours.
FOR_MODULES = ("libdl.so.2", "libpthread.so.0", "libresolv.so.2", "librt.so.1")


def run(*command: object) -> str:
    return subprocess.check_output([str(word) for word in command], text=True)


def libraries_of(program: Path) -> dict[str, Path]:
    listing = run("ldd", program)
    libraries = {name: Path(path) for name, path in re.findall(r"(\S+) => (\S+)", listing)}
    (loader,) = re.findall(r"(?m)^\s+(/\S+)", listing)
    others = {name: libraries["libc.so.6"].with_name(name) for name in FOR_MODULES}
    return libraries | others | {"tallyrun": Path(loader)}


def add_licences(libraries: list[Path], folder: Path) -> None:
    """Of each library, Debian's copyright file, and the source package and version from which it was built."""
    owners = run("dpkg-query", "--search", *(f"*/{file.parent.name}/{file.resolve().name}" for file in libraries))
    packages = sorted(set(re.findall(r"(?m)^(\S+): ", owners)))
    shutil.copytree("/usr/share/common-licenses", folder / "common-licenses")
    for name in (package.partition(":")[0] for package in packages):
        shutil.copy(f"/usr/share/doc/{name}/copyright", folder / name)
    form = r"${Package} ${Version}, from the Debian source package ${source:Package} ${source:Version}\n"
    (folder / "VERSIONS").write_text(run("dpkg-query", "--show", "--showformat", form, *packages))


def lay_out(build: Path, top: Path) -> None:
    staged = top.with_name("staged")
    run("env", f"DESTDIR={staged}", "cmake", "--install", build, "--prefix", "/usr", "--component", "node", "--strip")
    (staged / "usr").rename(top)
    (top / "bin").rename(top / "libexec")
    (top / "lib").rename(top / "etc")
    (staged / "lib/systemd").rename(top / "etc/systemd")
    for unit in (top / "etc/systemd/system").iterdir():
        unit.write_text(unit.read_text().replace("/usr/", "/opt/tallyrun/").replace("man:tallyrun(1) ", ""))

    libraries = libraries_of(top / "libexec/tallyrun")
    for folder, files in (("bin", {"tallyrun": build / "packaging/launcher"}), ("lib", libraries)):
        (top / folder).mkdir()
        for name, file in files.items():
            shutil.copy(file, top / folder / name)
    add_licences([file.resolve() for file in libraries.values()], top / "share/doc/libraries")


def main(build: Path, folder: Path) -> None:
    os.umask(0o022)
    name = f"tallyrun-{run(build / 'bin/tallyrun', '--version').split()[1]}-linux-{platform.machine()}"
    with tempfile.TemporaryDirectory() as scratch:
        lay_out(build, Path(scratch, name))
        run("tar", "-czf", folder / f"{name}.tar.gz", "--sort=name", "--owner=0", "--group=0", "-C", scratch, name)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
