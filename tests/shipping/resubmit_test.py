"""An operator follows the advice for a damaged block that no peer has."""

import shutil
import signal
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor

import grpc
from network import PATIENCE, PROGRAM, eventually, lay_out, run, scratch, start
from tallyrun import Producer


class ProxyThatDeniesSubmit(grpc.GenericRpcHandler):
    def __init__(self, test, target, trailers=()):
        self.trailers = trailers
        self.channel = test.enterContext(grpc.insecure_channel(target))
        server = grpc.server(ThreadPoolExecutor(2), [self])
        self.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        test.addCleanup(server.stop, 0)

    def service(self, call):
        def answer(request, context):
            if call.method.endswith("/Submit"):
                context.set_trailing_metadata(self.trailers)
                context.abort(grpc.StatusCode.PERMISSION_DENIED, "not a submitter")
            return self.channel.unary_unary(call.method)(request, timeout=PATIENCE)

        return grpc.unary_unary_rpc_method_handler(answer)


class Resubmit(unittest.TestCase):
    def test_a_failure_that_is_not_the_nodes_refusal_judges_no_batch(self):
        origin, _ = start(lay_out(self, 2))
        run(PROGRAM, "submit", "--config", origin.config, "paid")
        origin.stop()
        copy = shutil.copytree(origin.home / "data/origin", scratch(self) / "copy")
        start([origin])
        said = run(PROGRAM, "resubmit", copy, "--node", ProxyThatDeniesSubmit(self, origin.address).address, expect=1)
        self.assertIn("not a submitter", said)
        self.assertNotIn("refused", said)

    def test_a_leaver_refuses_no_batch_that_may_yet_be_handed_back(self):
        origin, _ = start(lay_out(self, 2))
        run(PROGRAM, "submit", "--config", origin.config, "paid")
        origin.stop()
        copy = shutil.copytree(origin.home / "data/origin", scratch(self) / "copy")
        start([origin])
        leaver = ProxyThatDeniesSubmit(self, origin.address, [("reason", "left")])
        self.assertIn("batch 1 may be missing", run(PROGRAM, "resubmit", copy, "--node", leaver.address, expect=1))

    def test_a_log_in_use_may_be_a_standbys(self):
        origin, _ = start(lay_out(self, 2))
        network = origin.home.parent
        address = tomllib.loads((network / "roster.toml").read_text())["member"][0]["address"]
        run(PROGRAM, "submit", "--config", origin.config, "--wait", "all", "paid")
        run(PROGRAM, "roster", "set", "node0", "--address", address, "--address", "127.0.0.1:9", cwd=network)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *network.glob("governors/*.key"), cwd=network)
        run(PROGRAM, "roster", "apply", "--config", origin.config, cwd=network)
        log = origin.home / "data/origin"
        for segment in list(log.glob("*.segment")):
            shutil.copy(segment, f"{segment}.lost-00000001")
        self.assertIn("a copy", run(PROGRAM, "resubmit", log, "--config", origin.config, expect=1))
        self.assertIn("a copy", run(PROGRAM, "resubmit", log, "--extract", scratch(self), expect=1))

    def test_only_the_damaged_batch_is_given_up(self):
        origin, *peers = members = start(lay_out(self, 3))
        with Producer(origin.node, origin.key) as producer:
            for payload in (b"before", b"to-be-damaged", b"behind", b"last"):
                producer.submit(payload).result()
        for member in members:
            member.stop(signal.SIGTERM)
        # As if the peers had never got them.
        for peer in peers:
            for file in (peer.home / "data/replicas").iterdir():
                file.unlink()
        log, aside = origin.home / "data/origin", origin.home / "aside"
        for segment in log.glob("*.segment"):
            segment.write_bytes(segment.read_bytes().replace(b"to-be-damaged", b"is-now-broken"))
        for member in members:
            member.start()
        status = lambda: run("sh", "-c", '"$0" status --config "$1" || true', PROGRAM, origin.config)
        eventually(lambda: "tallyrun resubmit" in status(), "the advice")

        origin.stop()
        log.rename(aside)
        origin.start()
        for _ in range(2):
            self.assertIn("3 intact batches", run(PROGRAM, "resubmit", aside, "--config", origin.config))
        run(PROGRAM, "submit", "new", "--config", origin.config)
        read = run(PROGRAM, "tail", "--config", peers[0].config, "--raw", "--count", 4)
        self.assertEqual(read.split(), ["before", "behind", "last", "new"])

    def test_another_members_node_judges_no_batch(self):
        origin, peer, *_ = start(lay_out(self, 4))
        run(PROGRAM, "submit", "--config", origin.config, "paid")
        origin.stop()
        said = run(PROGRAM, "resubmit", origin.home / "data/origin", "--config", peer.config, expect=1)
        self.assertIn("at the node of node0", said)
        self.assertNotIn("refused", said)

    def test_segments_that_have_lost_their_manifest_are_read_where_the_node_has_left_them(self):
        origin, peer = members = start(lay_out(self, 2))
        run(PROGRAM, "submit", "--config", origin.config, "first", "second")
        for member in members:
            member.stop(signal.SIGTERM)
        shutil.rmtree(peer.home / "data/replicas")
        log = origin.home / "data/origin"
        for copy in log.glob("manifest.*"):
            copy.unlink()
        start(members)
        self.assertIn("2 intact batches", run(PROGRAM, "resubmit", log, "--config", origin.config))
        read = run(PROGRAM, "tail", "--config", peer.config, "--raw", "--count", 2)
        self.assertEqual(read.split(), ["first", "second"])

    def outlast_the_receipts(self, member):
        run(PROGRAM, "submit", "--lines", "--timeout", PATIENCE, "--config", member.config, input="x\n" * 30_000)

    def test_a_batch_does_not_pass_for_saved_because_its_number_is(self):
        origin, peer = members = lay_out(self, 2)
        origin.config.write_text(origin.config.read_text() + '[resources]\nmemory = "256 MB"\n')
        start(members)
        with Producer(origin.node, origin.key) as producer:
            for payload in (b"its number is taken", b"saved again"):
                producer.submit(payload).result()
        for member in members:
            member.stop(signal.SIGTERM)
        shutil.rmtree(peer.home / "data/replicas")
        aside = (origin.home / "data/origin").rename(origin.home / "aside")
        start(members)
        with Producer(origin.node, origin.key) as producer:
            producer.submit(b"too early", sequence=1).result()
        resubmit = [PROGRAM, "resubmit", aside, "--config", origin.config]
        self.assertIn("batch 1 is refused", run(*resubmit, expect=1))

        self.outlast_the_receipts(origin)
        said = run(*resubmit, expect=1)
        self.assertIn("batch 1 is refused", said)
        self.assertIn("1 intact batches", said)
        run(*resubmit, "--from", 2)

    def test_what_has_been_trimmed_since_counts_as_saved(self):
        origin, _ = start(lay_out(self, 2, "--retention", "1s"))
        run(PROGRAM, "submit", "--wait", "all", "--config", origin.config, "first")
        origin.stop(signal.SIGTERM)
        aside = shutil.copytree(origin.home / "data/origin", origin.home / "aside")
        start([origin])
        eventually(lambda: origin.node.status().members[0].first_sequence == 2, "the trim")
        origin.stop(signal.SIGTERM)
        start([origin])
        run(PROGRAM, "resubmit", aside, "--config", origin.config)

    def test_what_the_governors_have_given_up_does_not(self):
        (origin,) = start(lay_out(self, 1))
        run(PROGRAM, "submit", "--config", origin.config, "first", "second")
        aside = shutil.copytree(origin.home / "data/origin", origin.home / "aside")
        home, node = origin.home.parent, ("--config", origin.config)
        run(PROGRAM, "roster", "floor", "node0", "--shorten", *node, cwd=home)
        run(PROGRAM, "roster", "sign", "--yes", "--key", *(home / "governors").glob("*.key"), cwd=home)
        run(PROGRAM, "roster", "apply", *node, cwd=home)
        run(PROGRAM, "submit", *node, "third")
        self.assertIn("2 may be missing", run(PROGRAM, "resubmit", aside, *node, expect=1))


if __name__ == "__main__":
    unittest.main()
