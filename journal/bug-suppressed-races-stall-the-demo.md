# Suppressed races stalled the demo under ThreadSanitizer

CI found it: the demo waited 120 s in vain for its batches. On two cores, six runs of 32 stalled for 18 s or more. The nodes had everything, and a new reader got it.

A debugger showed each stalled `tail` inside the sanitizer's `ReportRace`, below a copy. gRPC is not instrumented, so its hand-overs between threads look like races, which are worked out one by one before they are suppressed.

The sanitizer now ignores the C library's calls from gRPC, whose races were all suppressed anyway. Then 32 runs of 32 passed. The demo's limits and load are the same.
