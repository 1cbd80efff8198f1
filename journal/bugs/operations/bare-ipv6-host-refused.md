# An IPv6 address without brackets was refused, with no remedy

Status: fixed.

Found by an independent check by a model that wrote none of the product. `init --hosts 2001:db8::a,…` said only that this is not a host.

**Cause.** Hosts were read as a URL's are.

**Fix.** A server's host may be a bare IPv6 address. If its last group could be a port, as in `2001:db8::a:7400`, it is refused. That refusal, and those of a URL and of `--serve`, say to add brackets.

**Test.** `HostsTest.aListMayHaveAnIpv6AddressWithoutBrackets` and `oneThatMayEndInAPortNeedsThem`.
