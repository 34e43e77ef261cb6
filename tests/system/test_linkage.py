"""What the program needs from a machine."""

import re
import subprocess

RUNTIMES = {"ld-linux-x86-64", "libc", "libm", "libgcc_s", "libstdc++"}
RHEL_9 = {"GLIBC": (2, 34), "GLIBCXX": (3, 4, 29), "CXXABI": (1, 3, 13), "GCC": (7, 0, 0)}


def test_the_program_needs_no_more_than_rhel_9_has(myelin):
    headers = subprocess.check_output(["objdump", "--private-headers", myelin.program], text=True)
    assert {"libc"} <= set(re.findall(r"NEEDED +(\S+)\.so", headers)) <= RUNTIMES
    versions = re.findall(r"\b(GLIBC|GLIBCXX|CXXABI|GCC)_([0-9.]+)", headers)
    assert versions
    for library, version in versions:
        assert tuple(map(int, version.split("."))) <= RHEL_9[library], library
