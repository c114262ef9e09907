# Why 0.7.0 took more CPU, and carried less

In `five-continents`, [0.7.0 had](trimming-in-the-lab.md) a share of 0.924 against 0.926 to 0.929, and took 21.2 to 23.7 core-seconds a GB against 19.3 to 20.2.

A voter's list of floors has become twice as long, and all members fetched it within one heartbeat. That overflowed the narrow uplinks. While any member sees loss, every relay announces its rounds, which takes 0.45 to 0.5% of all bytes.
So members now fetch a list in groups.
