package io.tickgraph.server.security;

import java.io.IOException;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Decides which connections use TLS, and creates contexts that trust the cluster's CA and no other. */
public final class Tls {
    /** Key stores exist in memory only. PKCS12 would run a password-based key derivation at each start. */
    public static final String KEY_STORE_TYPE = "JKS";

    private Tls() {}

    /**
     * Returns whether a listener bound to {@code host}, or a connection to it, must use TLS. Only {@code localhost} and
     * literal loopback addresses are exempt. No name is resolved, so both ends reach the same result.
     */
    public static boolean isRequiredFor(String host) {
        if (host.equalsIgnoreCase("localhost")) {
            return false;
        }
        try {
            return !InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException notALiteral) {
            return true;
        }
    }

    /** Creates the context of an HTTPS client, which presents no certificate. */
    public static SSLContext createClientContext(String caCertificatePem) {
        return createContext(null, caCertificatePem);
    }

    /** Creates a context with the process certificate, for the HTTPS server and either end of mutual TLS. */
    public static SSLContext createProcessContext(ClusterCredentials credentials) {
        return createContext(createKeyManagerFactory(credentials).getKeyManagers(), credentials.caCertificatePem());
    }

    private static KeyManagerFactory createKeyManagerFactory(ClusterCredentials credentials) {
        try {
            char[] password = new char[0];
            KeyStore store = createEmptyKeyStore();
            Certificate[] chain = {credentials.getProcessCertificate()};
            store.setKeyEntry("process", credentials.getProcessKey(), password, chain);
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, password);
            return factory;
        } catch (GeneralSecurityException | IOException exception) {
            throw new IllegalStateException("Cannot load the process key", exception);
        }
    }

    private static TrustManagerFactory createTrustManagerFactory(String caCertificatePem) {
        try {
            KeyStore store = createEmptyKeyStore();
            store.setCertificateEntry("ca", Pem.decodeCertificate(caCertificatePem));
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory;
        } catch (GeneralSecurityException | IOException exception) {
            throw new IllegalStateException("Cannot load the CA certificate", exception);
        }
    }

    private static SSLContext createContext(KeyManager @Nullable [] keyManagers, String caCertificatePem) {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(
                    keyManagers, createTrustManagerFactory(caCertificatePem).getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot create the TLS context", exception);
        }
    }

    private static KeyStore createEmptyKeyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KEY_STORE_TYPE);
        store.load(null, null);
        return store;
    }
}
