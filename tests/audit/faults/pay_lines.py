"""Uses the Python client as its README does: saves each line, and then waits until a majority holds them all."""

import sys

from tallyrun import Node, Producer, read_key

nodes, key, certificate, certificates_key = sys.argv[1:]
with Node(nodes.split(",") if "," in nodes else nodes, tls_ca=certificate, tls_certificate=certificate, tls_key=certificates_key, timeout=120) as node:
    with Producer(node, read_key(key), patience=120) as producer:
        receipts = []
        for line in sys.stdin.buffer:
            receipts.append(producer.submit(line.rstrip(b"\n")).result())
            print(receipts[-1].sequence, flush=True)
    node.wait_for(receipts, "majority")
