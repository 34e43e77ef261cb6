"""A ROS 2 node that joins topics to a run's sensors and actuators: `python -m myelin.ros RUN FILE`.

Only `node` imports ROS, which the user brings.
"""
