"""Generates tallyrun.v1 from the repository's .proto files, and compiles the package's one library."""

import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_py import build_py

PROTO = Path(__file__).resolve().parents[2] / "proto"


class BuildWithApi(build_py):
    def run(self):
        super().run()
        plugin = shutil.which("grpc_python_plugin")
        if not plugin:
            raise SystemExit("protoc's gRPC plugin is missing; Debian has it in protobuf-compiler-grpc")
        outputs = [f"--python_out={self.build_lib}", f"--grpc_out={self.build_lib}"]
        sources = sorted(PROTO.glob("tallyrun/v1/*.proto"))
        subprocess.run(["protoc", f"-I{PROTO}", f"--plugin=protoc-gen-grpc={plugin}", *outputs, *sources], check=True)
        Path(self.build_lib, "tallyrun/v1/__init__.py").touch()


NATIVE = Extension(
    "tallyrun._native",
    ["native.cpp", "../cpp/zstd_frame.cpp", "../cpp/zstd_tables.cpp"],
    include_dirs=["../..", "../../src"],
    extra_compile_args=["-std=c++20", "-O2", "-g1", "-fstack-protector-strong", "-D_GLIBCXX_ASSERTIONS"],
    py_limited_api=True,
)

setup(cmdclass={"build_py": BuildWithApi}, ext_modules=[NATIVE])
