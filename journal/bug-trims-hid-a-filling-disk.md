# Trims hid a filling disk from its alert

An outside test of the operator's tools found it, with a running Prometheus. Another program filled a disk over nineteen minutes, and `TallyrunDiskFilling` never fired. The alert needs ten unbroken minutes, and the node gave no forecast while its own store did not grow, as after each trim.

The forecast now counts what others write, whatever the store does. The other store's trims on the same disk can still interrupt it, so the alert also follows the trend of the free room.

Tests: `ForecastTest.CountsThat…`, and a case in `monitoring/alerts_test.yml`. `FollowsANewLoadWithinSeconds` had demanded no forecast beside another program's writes, which was the bug; it now begins on a quiet disk.
