"""The C++ client as part of another CMake project, as the manual has it."""

import re
import subprocess

from harness import REPOSITORY


def test_the_client_builds_inside_another_project(tmp_path):
    manual = (REPOSITORY / "docs/guide" / "client.md").read_text()
    lines = re.search(r"```cmake\n(.*?)```", manual, re.S)[1].replace("path/to/myelin", f'"{REPOSITORY}"')
    start = "cmake_minimum_required(VERSION 3.25)\nproject(robot CXX)\nadd_executable(robot robot.cpp)\n"
    (tmp_path / "CMakeLists.txt").write_text(start + lines)
    (tmp_path / "robot.cpp").write_text(
        '#include "client/connection.h"\nint main() { myelin::connect("RUN"); }\n'
    )
    subprocess.run(["cmake", "-S", tmp_path, "-B", tmp_path / "build", "-G", "Ninja"], check=True)
    # The libraries themselves would take minutes, and link as they do in the program.
    subprocess.run(["ninja", "-C", tmp_path / "build", "CMakeFiles/robot.dir/robot.cpp.o"], check=True)
