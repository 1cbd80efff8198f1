# The archive served its first certificate until it was restarted

Status: fixed. **Found by** the model that wrote the feature.

**How it showed.** It was a known limit. A renewed certificate needed a restart, and a stop of over 200 ticks loses evidence.

**Cause.** `--cert` and `--key` were read once.

**Fix.** They are read every second. A pair that does not match, or is out of date, is logged and not taken up, so the files can be replaced in any order.

**Tests.** `ArchiveGatewayTest.aRenewedCertificateIsServedWithoutARestart`.
