# A quicker check

## The problem

`.ci/run` took 28 minutes on 32 cores. It ran in three phases, and each waited for its slowest step. Three test programs each waited on real processes for over 200 s,
one case after another, and the lab's ran with nothing beside it.

## What we did

| change | gain |
| --- | --- |
| Slow test programs are sharded, three tests run for every four cores, and the longest start first | the tests take 140 s; under ASan 368 s |
| Each step starts when its own build is there, and those that only compute have a low priority | not measured apart |
| Other people's headers are precompiled | three files: 6.5 → 4.6, 11.9 → 8.7 s, and 17.3 → 13.9 s with a header of its own that we did not keep |
| clang-tidy parses a template only where it is used, and in huge pages | 7,780 → 5,720 core-seconds |
| ccache is shared between checkouts | a second checkout's build is all hits |

With an empty cache, and a check of the promises running beside it, the whole now takes **976 s, which misses the aim of 15 minutes**. That includes all new tests, and linting them.
It is 27,000 core-seconds, so no order of the steps gets it under 14 minutes. The ASan build, its tests and clang-tidy take about a fifth each.

`make check` took 52 s after a change to one file of the multicast.

## What we did not do

- **Less optimization.** `-O0` saves only a tenth to a quarter of a compile, and the simulated tests would pay more than that.
- **Unity builds** should save most. But the files' unnamed namespaces reuse names, so many would need renaming.
- **A larger heap for GCC's collector** saved 15% on one file, but eighty compilers at once could then run out of memory.
