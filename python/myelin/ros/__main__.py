"""python -m myelin.ros RUN FILE [--ros-args ...]"""

import argparse
import importlib.util
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from .. import _core
from .._core import InputError, RunError
from ..connection import connect
from .topics import read_topics


def _catch_signals() -> Callable[[], bool]:
    """ROS's own handlers would shut it down before the robot has been told to stop."""
    caught: list[int] = []
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # as under nohup
            signal.signal(number, lambda number, _: caught.append(number))
    return lambda: bool(caught)


def _serve(folder: Path, file: Path, ros_arguments: list[str]) -> None:
    if importlib.util.find_spec("rclpy") is None:
        raise InputError("this Python cannot import rclpy: source your ROS 2 installation's setup.bash first")
    import rclpy
    from rclpy.signals import SignalHandlerOptions

    from .node import Bridge

    interrupted = _catch_signals()
    if not _core.holds_run(folder):
        print(f"waiting for a run in {folder}", file=sys.stderr)
    while not _core.holds_run(folder):
        if interrupted():
            return
        time.sleep(0.05)
    run = connect(folder)
    try:
        if not run.info.paced:
            raise InputError(f"{folder} is not paced, and a robot needs a run that keeps real time")
        sensors, actuators = read_topics(file, run.info)
        try:
            rclpy.init(
                args=["myelin", "--ros-args", *ros_arguments], signal_handler_options=SignalHandlerOptions.NO
            )
        except RuntimeError as error:
            raise InputError(f"ROS cannot start with these arguments: {error}") from None
        try:
            Bridge(run, sensors, actuators).serve(interrupted)
        finally:
            rclpy.shutdown()
    finally:
        run.close(flush=False)  # a halted run would keep it waiting for samples that are of no more use


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m myelin.ros", description="Joins ROS 2 topics to a run's sensors and actuators."
    )
    parser.add_argument("run", type=Path, metavar="RUN", help="the folder of a paced run")
    parser.add_argument("file", type=Path, metavar="FILE", help="a TOML file that names the topics")
    parser.add_argument("--ros-args", nargs=argparse.REMAINDER, default=[], help="the rest goes to ROS")
    options = parser.parse_args()
    try:
        _serve(options.run, options.file, options.ros_args)
    except (InputError, RunError) as error:
        parser.exit(2 if isinstance(error, InputError) else 1, f"myelin.ros: {error}\n")


if __name__ == "__main__":
    main()
