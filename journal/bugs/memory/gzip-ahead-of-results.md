# Refused gzip bodies at one server made every result incomplete

Status: fixed.

Found by an independent check by a model that wrote none of the product. 200 connections repeated a body of 33 kB that unpacks to 33 MiB.

**Cause.** Bodies were unpacked on the workers that serve paths and encode results, in the same queue, and were charged and delayed by their packed size.

**Fix.** Unpacking takes only some of those workers, and queues apart from them. Bodies over 1 MiB have a lane of their own, in which 32 may wait; more get 429. The size that gzip states picks the lane, and a body that outgrows it
is moved. A refusal is delayed by the unpacked size.

That lane first served in order of arrival, and a model that tested the fix found an honest sender of 1.2 MB shut out by the flood. The smallest body now goes first, and the largest gives way.

**Cost.** Large gzip bodies are unpacked by a quarter of the live workers, and small ones by half.

**Test.** `UnpackerTest`.
