package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "alpha",
                "Alpha.example",
                "tw-0.tw.prod.svc.cluster.local.",
                "stack_tw",
                "project_tw_1.",
                "stack_tw.1.9zk3x",
                "web.1",
                "3f2a9c01b7de",
                "123456789012",
                "_tw.example",
                "xn--mnchen-3ya.example",
                "10.0.0.1",
                "::1",
                "fe80::1%eth0"
            })
    void takesWhatResolversAndContainersGive(String host) {
        assertThat(Hosts.parse(Hosts.inUrl(host))).contains(new Hosts.Address(host, -1));
        assertThat(Hosts.of(URI.create("https://" + Hosts.inUrl(host) + ":7400/v1")))
                .contains(new Hosts.Address(host, 7400));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ".",
                "a..b",
                "a b",
                "a/b",
                "a@b",
                "a_b?c",
                "-a_b",
                "a:b",
                "a:1:2",
                "::1",
                "[a]",
                "10.0.0.256",
                "1.2.3",
                "a\n"
            })
    void refusesTheRest(String text) {
        assertThat(Hosts.parse(text)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2001:db8::a", "::1", "fd00::12", "fd00::7400", "2001:db8:0:0:0:0:1:7400", "::ffff:10.0.0.1"})
    void aListMayHaveAnIpv6AddressWithoutBrackets(String host) {
        assertThat(Hosts.parseListed(host)).contains(new Hosts.Address(host, -1));
        assertThat(Hosts.bracketsHint("https://" + host + ":7400/v1")).contains("brackets");
        assertThat(Hosts.bracketsHint("https://" + Hosts.inUrl(host) + ":x")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2001:db8::a:7400", "::1:8500", "::1:24000", "2001:db8:0:0:0:0:0:1:7400"})
    void oneThatMayEndInAPortNeedsThem(String text) {
        assertThat(Hosts.parseListed(text)).isEmpty();
        assertThat(Hosts.bracketsHint(text)).contains("brackets");
    }
}
