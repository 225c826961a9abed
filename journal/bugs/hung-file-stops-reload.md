# A reload that met a hung file stopped the voter

**Found by** a model tester of the clients, with a FIFO as the certificate.

**Cause.** The node read its credentials on the voting thread.

**Fix.** A thread of its own serves reloads. The reading of a certificate, also at a start and in the gateway, fails after 5 s, so that it cannot block the next revocation.
A hung configuration or token file still blocks later reloads, which `meridel reload` reports as a timeout.

**Test.** `a_hung_credential_file_stops_neither_a_voter_nor_its_exit` failed with the thread taken out.
