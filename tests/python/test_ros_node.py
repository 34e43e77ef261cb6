"""The ROS node, with real ROS and another node as the robot."""

import os
import subprocess
import sys

import pytest
from harness import REPOSITORY


def play(scene, monkeypatch):
    if not (REPOSITORY / ".venv-ros").exists():
        pytest.skip("`make ros` has not been run")
    if subprocess.run(["unshare", "-rn", "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot make network namespaces")
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY / "tests" / "system"), prepend=os.pathsep)
    scenes = REPOSITORY / "tests" / "python" / "ros_scenes.py"
    subprocess.run([REPOSITORY / "benchmarks" / "isolated_ros.sh", scenes, scene], check=True)


@pytest.mark.parametrize(
    "scene",
    [
        "the_robot_stops_whenever_the_loop_is_open",
        "the_robot_stops_while_its_samples_are_refused",
        "the_robot_stops_when_the_node_is_ended",
        "the_robot_stops_when_the_run_crashes",
        "joints_twists_and_arrays_go_both_ways",
    ],
)
def test_with_ros(cli, monkeypatch, scene):
    play(scene, monkeypatch)
    cli("replay", "run", "--out", "again", "--threads", 1)
    assert cli.digest("again") == cli.digest("run")


def test_a_halt_is_not_called_an_end(monkeypatch):
    play("a_halt_is_not_called_an_end", monkeypatch)


def test_without_ros_it_says_what_to_do():
    result = subprocess.run(
        [sys.executable, "-m", "myelin.ros", "run", "file"], capture_output=True, text=True
    )
    assert result.returncode == 2 and "source your ROS 2 installation" in result.stderr
