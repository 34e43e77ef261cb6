"""Passes UDP packets on, in a process of its own: the threads of a test cannot keep up with them.

Each line of input is an order in JSON, and is answered with the number of packets so far that were no probes.
"""

import contextlib
import json
import random
import selectors
import socket
import subprocess
import sys
from collections import defaultdict

PROBE = (1).to_bytes(4, "little")  # a packet's second word


def garbled(packet, earlier):
    """Loses, repeats, damages or shortens some packets, and delivers old ones, lost or not, in between."""
    earlier.append(packet)
    if random.random() > 0.3:
        return [packet]
    at = random.randrange(len(packet))
    flipped = packet[:at] + bytes([packet[at] ^ 1 << random.randrange(8)]) + packet[at + 1 :]
    recent, old = random.choice(earlier[-8:]), random.choice(earlier)
    return random.choice([[], [packet, packet], [flipped], [packet[:at]], [packet, recent], [old, packet]])


FATES = {"intact": lambda packet, _: [packet], "garbled": garbled, "lost": lambda *_: []}


class PacketRelay:
    """A route is the address of a door, and where packets go from there."""

    def __init__(self, routes):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen([sys.executable, __file__, json.dumps(routes)], text=True, **pipes)
        self.order()

    def order(self, **changes):
        """`held` lists routes by index, and `fate` is one of FATES."""
        print(json.dumps(changes), file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())

    def close(self):
        self.process.communicate()


def serve(routes):
    doors = [socket.socket(type=socket.SOCK_DGRAM) for _ in routes]
    for door, (address, _) in zip(doors, routes):
        door.bind(tuple(address))
        door.setblocking(False)
    orders, earlier, count = {"held": [], "fate": "intact"}, defaultdict(list), 0
    while line := sys.stdin.readline():
        orders |= json.loads(line)
        print(count, flush=True)
        with selectors.DefaultSelector() as selector:
            selector.register(sys.stdin, selectors.EVENT_READ)
            # A held door keeps what its buffer has room for, and loses the rest.
            for index in set(range(len(doors))) - set(orders["held"]):
                selector.register(doors[index], selectors.EVENT_READ, index)
            while None not in (ready := [key.data for key, _ in selector.select()]):
                for index in ready:
                    with contextlib.suppress(BlockingIOError):
                        packet = doors[index].recv(1 << 16)
                        count += packet[4:8] != PROBE
                        for arriving in FATES[orders["fate"]](packet, earlier[index]):
                            doors[index].sendto(arriving, tuple(routes[index][1]))


if __name__ == "__main__":
    serve(json.loads(sys.argv[1]))
