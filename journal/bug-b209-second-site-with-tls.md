# B209: with TLS, no client could call a second site

Outside tests of 0.6.0 set one up by the manual, which said to copy the TLS files. The certificate lacked the second host, `doctor` passed, and it showed only at the failover. `member renew --api-name` refused to add a name.

`member renew` now adds the hosts that the roster has for the member, and each `--api-name`, to those that the certificate has. The manual runs it before the files are copied.
For sites that were set up earlier, `doctor` warns if the certificate names one of the member's hosts in the roster but not another. One that names none is taken to use other names throughout.

A client could instead accept the first address's name at every address. That would not help one that is pointed at the second site alone, nor a client in another language.

**Cost.** A renewal can add a host that an operator had left out on purpose. A second site that was set up earlier needs the renewal.

Test: `test_a_renewal_adds_the_host_of_a_second_site` in `tests/shipping/founding_test.py`.
