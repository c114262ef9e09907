# On a slow link, a producer never saved its second large batch

An outside test of the clients found it. It is probably also why a healthy node had now and then ended calls with "Socket closed".

**Cause.** An `Await` expired while gRPC was writing a batch. gRPC then reset that call, whose headers it had never sent. That breaks HTTP/2's rules, so the node hung up, and all began again.

**Fix.** The node ignores such a reset (`api/serving/reset_sieve.h`). A longer deadline would have mended only that call, and only in our libraries. nghttp2 has no such option, so the frame is changed before it gets there.

**Cost.** nghttp2 is called twice for each frame. That was not measured.

**Test.** `Protocol.OutlastsTheResetOfACallThatWasNeverSent`.
