#!/usr/bin/env python3
"""Measure the floor of commit latency between two machines: one 4 KiB TCP round trip plus one synchronous write."""

import argparse
import json
import mmap
import os
import random
import socket
import tempfile
import time

BLOCK_SIZE = 4096
FILE_SIZE = 8 << 20
REQUESTS_PER_SECOND = 208


def serve_client(address, directory):
    """Write each block of one connection to an already allocated file in directory, then reply."""
    with tempfile.NamedTemporaryFile(dir=directory, buffering=0) as file, socket.create_server(address) as listener:
        file.write(os.urandom(FILE_SIZE))
        os.fsync(file.fileno())
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        aligned_buffer, offset = mmap.mmap(-1, BLOCK_SIZE), 0
        connection, _ = listener.accept()
        while connection.recv_into(aligned_buffer, BLOCK_SIZE, socket.MSG_WAITALL) == BLOCK_SIZE:
            offset = (offset + os.pwrite(descriptor, aligned_buffer, offset)) % FILE_SIZE
            connection.sendall(b"\0")


def measure_latencies_us(address, seconds):
    latencies_us = []
    with socket.create_connection(address) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(random.expovariate(REQUESTS_PER_SECOND))
            block = os.urandom(BLOCK_SIZE)
            start = time.monotonic()
            connection.sendall(block)
            if not connection.recv(1):
                raise ConnectionError(f"server {address} closed the connection")
            latencies_us.append(round(1e6 * (time.monotonic() - start)))
    return latencies_us


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host", help="address of the server")
    parser.add_argument("port", type=int)
    parser.add_argument("--serve", metavar="DIRECTORY", help="be the server, with a temporary file in DIRECTORY")
    parser.add_argument("--seconds", type=float, default=5, help="duration of the client, which prints each latency in microseconds")
    arguments = parser.parse_args()
    address = (arguments.host, arguments.port)
    if arguments.serve:
        serve_client(address, arguments.serve)
    else:
        print(json.dumps(measure_latencies_us(address, arguments.seconds)))


if __name__ == "__main__":
    main()
