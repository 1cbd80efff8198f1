package io.tailwatch.transport.links;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** This JVM's name service. It knows the names that tests give it, and no other that ends in ".test". */
public final class TestNames extends InetAddressResolverProvider {
    static final Map<String, String> ADDRESSES = new ConcurrentHashMap<>();
    static final Set<String> ASKING_THREADS = ConcurrentHashMap.newKeySet();

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                String address = ADDRESSES.get(host);
                if (address != null) {
                    ASKING_THREADS.add(Thread.currentThread().getName());
                    return Stream.of(InetAddress.getByAddress(
                            host, InetAddress.ofLiteral(address).getAddress()));
                }
                if (host.endsWith(".test")) {
                    throw new UnknownHostException(host);
                }
                return configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "test names";
    }
}
