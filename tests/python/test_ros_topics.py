"""The ROS node's file and its conversions, which need no ROS."""

import math
from pathlib import Path
from types import SimpleNamespace as Fields

import myelin
import numpy as np
import pytest
import tomli_w
from myelin.records import ActuatorInfo, SensorInfo
from myelin.ros.messages import BadMessage
from myelin.ros.topics import read_topics

INFO = Fields(sensors=[SensorInfo("in", 0, 4, 5, 20, "current")], actuators=[ActuatorInfo("out", 0, 2)])
INF, NAN = math.inf, math.nan


def read(text, encoding="utf-8"):
    Path("topics.toml").write_text(text, encoding)
    return read_topics(Path("topics.toml"), INFO)


def sensor(kind, **keys):
    return read(tomli_w.dumps({"sensor": [{"name": "in", "topic": "t", "type": kind, **keys}]}))[0][0]


def actuator(kind, **keys):
    return read(tomli_w.dumps({"actuator": [{"name": "out", "topic": "t", "type": kind, **keys}]}))[1][0]


def scan(ranges, first=0.0, step=0.1):
    return Fields(ranges=ranges, range_min=0.5, range_max=4.0, angle_min=first, angle_increment=step)


def test_a_scan_gives_each_sectors_nearest_valid_return():
    metres, nearness = sensor("LaserScan"), sensor("LaserScan", reach=5)
    first = scan([3, 2, INF, 9, -INF, 1, NAN, 1])
    assert metres.sample(first).tolist() == [2, 4, 0.5, 1]
    assert nearness.sample(first) == pytest.approx([0.6, 0, 0.9, 0.8])
    assert metres.sample(scan([0, NAN, 0.1, 3, 1, 1, NAN, NAN])).tolist() == [2, 3, 1, 1]
    for ranges, cause in [([NAN] * 8, "none of its rays"), ([1] * 3, "its 3 rays"), ([], "its 0 rays")]:
        with pytest.raises(BadMessage, match=cause):
            metres.sample(scan(ranges))


def test_a_scanner_without_a_range_limit_needs_a_max():
    free = scan([1, INF, INF, 12])
    free.range_max = INF
    assert sensor("LaserScan", max=10).sample(free).tolist() == [1, 10, 10, 10]
    with pytest.raises(BadMessage, match="not finite"):
        sensor("LaserScan").sample(free)


@pytest.mark.parametrize(("first", "step"), [(0, 1), (-180, 1), (180, -1)])
def test_angles_pick_the_same_sectors_of_any_scanner(first, step):
    things = {80: 1, 10: 2, 350: 3, 280: 3.5, 180: 0.6}
    ranges = [things.get((first + ray * step) % 360, INF) for ray in range(360)]
    message = scan(ranges, math.radians(first), math.radians(step))
    assert sensor("LaserScan", angles=[1.57, -1.57]).sample(message).tolist() == [1, 2, 3, 3.5]
    assert sensor("LaserScan", angles=[-1.57, 1.57]).sample(message).tolist() == [3.5, 3, 2, 1]


def test_joints_go_by_name_and_may_come_in_several_messages():
    signed = sensor("JointState", joints=["a", "b"], weights=[[1, 0], [-1, 0], [0, 1], [0, -1]], min=0)
    with pytest.raises(BadMessage, match='joint "a" has no finite position'):
        signed.sample(Fields(name=["c", "b"], position=[NAN, -2]))
    assert signed.sample(Fields(name=["a"], position=[1])).tolist() == [1, 0, 0, 2]
    assert signed.sample(Fields(name=["c"], position=[])) is None
    with pytest.raises(BadMessage, match="0 values of position for 2 joints"):
        signed.sample(Fields(name=["a", "b"], position=[]))


@pytest.mark.parametrize("sign", [1, -1])
def test_both_rays_on_the_arcs_edges_count_and_none_beyond(sign):
    message = scan([0.6, 1, 3, 3, 3, 2, 0.7], float(np.float32(-0.6)), float(np.float32(0.2)))
    assert (
        sensor("LaserScan", angles=[-0.4 * sign, 0.4 * sign]).sample(message).tolist() == [1, 3, 3, 2][::sign]
    )


def test_a_sector_that_has_never_seen_is_not_free():
    with pytest.raises(BadMessage, match="sector 2"):
        sensor("LaserScan").sample(scan([1, 1, NAN, 1]))


def test_a_refused_joint_does_not_spoil_other_drivers_messages():
    joints = sensor("JointState", joints=list("abcd"))
    joints.sample(Fields(name=list("abcd"), position=[1, 2, 3, 4]))
    with pytest.raises(BadMessage, match='joint "b"'):
        joints.sample(Fields(name=["a", "b"], position=[7, NAN]))
    assert joints.sample(Fields(name=["c"], position=[5])).tolist() == [1, 2, 5, 4]


def test_a_command_is_mixed_scaled_and_limited():
    wheels = actuator("Twist", weights=[[1, 1], [-1, 1]], scale=[0.1, 1], offset=[1, 0], min=-3, max=3)
    assert wheels.convert(np.array([8.0, 2.0])).tolist() == [2, -3]
    assert wheels.safe.tolist() == [0, 0]


@pytest.mark.parametrize(
    ("make", "kind", "keys", "cause"),
    [
        (sensor, "LaserScan", {"raech": 1}, 'unknown key "raech"; did you mean "reach"'),
        (sensor, "LaserScan", {"name": "eye"}, 'name cannot be "eye"; the choices are: in'),
        (sensor, "LaserScan", {"angles": [90, -90]}, "in radians"),
        (sensor, "LaserScan", {"qos": {"reliability": "sure"}}, "qos: reliability cannot be"),
        (sensor, "LaserScan", {"scale": [1, 2]}, "scale must be a number or a list of 4"),
        (sensor, "LaserScan", {"offset": NAN}, "offset must be a number"),
        (sensor, "LaserScan", {"timeout": 0.5}, "timeout must be a number from 20"),
        (sensor, "Twist", {}, "weights with 4 rows of 2"),
        (sensor, "JointState", {}, 'missing key "joints"'),
        (actuator, "LaserScan", {}, 'type cannot be "LaserScan"'),
        (actuator, "Twist", {"weights": [[1], [1, 2]]}, "all of one length"),
        (actuator, "Twist", {"min": 1, "max": 0}, "min is greater than max"),
        (actuator, "Float64MultiArray", {}, 'it needs "safe"'),
        (actuator, "JointState", {"joints": ["a", "b"]}, 'it needs "safe"'),
    ],
)
def test_a_slip_is_refused_with_its_place(make, kind, keys, cause):
    with pytest.raises(myelin.InputError, match=f"topics.toml: {make.__name__} 1: .*{cause}"):
        make(kind, **keys)


def test_files_as_people_save_them():
    text = '[[sensor]]\r\nname = "in"\r\ntopic = "t"\r\ntype = "LaserScan"\r\n'
    assert read(text, "utf-8-sig")[0][0].topic == "t"
    for bad, encoding, cause in [
        (text, "utf-16", "save it as UTF-8"),
        (text * 2, "utf-8", "two topics feed"),
        (text + "=", "utf-8", "line 5"),
        ("[sensor]", "utf-8", r"under \[\[sensor\]\]"),
        ("", "utf-8", "it has no"),
    ]:
        with pytest.raises(myelin.InputError, match=cause):
            read(bad, encoding)
