# Healthy nodes filled the disks that `plan` had sized

**Found by** an outside test of sixty members, with 6 kB/s each and a retention of 20 s. `plan` gave 7.2 MB, which it printed as "0.0 GB". The nodes held 17.5 MB, and half of them refused batches.

**Cause.** It took the rate times the retention. A batch stays for a checkpoint's period more, and until the members have released it: 23 s in that test. The records took 3.6 MB.

**Fix.** It adds that period as the nodes compute it, three leases, and the records. That gives 20 MB there, and a sixteenth more for long retentions.

**Test.** `Planning.AllowsForTheLagOfTrimmingAndForTheRecords`.
