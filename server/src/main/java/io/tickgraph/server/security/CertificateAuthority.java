package io.tickgraph.server.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. Its key is needed only to issue credentials, never by a running process. */
public record CertificateAuthority(long clusterId, String certificatePem, String keyPem) {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(30);

    /** Generates the authority of a new cluster, with a random positive cluster id. */
    public static CertificateAuthority generate() {
        long clusterId = RANDOM.nextLong(1, Long.MAX_VALUE);
        try {
            KeyPair keys = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(clusterId, "CA", keys.getPublic(), keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertificateAuthority(
                    clusterId, signCertificate(builder, keys.getPrivate()), Pem.encodeKey(keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new IllegalStateException("Cannot generate the CA certificate", exception);
        }
    }

    /** Issues new secrets and a process certificate that is valid for loopback and {@code coordinatorHosts}. */
    public ClusterCredentials issueCredentials(Collection<String> coordinatorHosts) {
        return issueCredentials(generateSecret(), generateSecret(), coordinatorHosts);
    }

    /** Issues a process certificate and keeps the secrets, so that processes with older credentials still connect. */
    public ClusterCredentials issueCredentials(
            String apiToken, String peerSecret, Collection<String> coordinatorHosts) {
        GeneralName[] hostNames = Stream.concat(
                        Stream.of(ClusterCredentials.PEER_HOST_NAME, "localhost", "127.0.0.1", "::1"),
                        coordinatorHosts.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeyPair();
            PublicKey issuerKey = Pem.decodeCertificate(certificatePem).getPublicKey();
            X509v3CertificateBuilder builder = createBuilder(clusterId, "process", keys.getPublic(), issuerKey)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames));
            return new ClusterCredentials(
                    clusterId,
                    apiToken,
                    peerSecret,
                    certificatePem,
                    signCertificate(builder, Pem.decodeKey(keyPem)),
                    Pem.encodeKey(keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new IllegalStateException("Cannot issue a certificate for hosts " + coordinatorHosts, exception);
        }
    }

    @Override
    public String toString() {
        return "CertificateAuthority[clusterId=" + clusterId + "]";
    }

    // Strict verification, the default since Python 3.13, requires both key identifiers.
    private static X509v3CertificateBuilder createBuilder(
            long clusterId, String role, PublicKey subjectKey, PublicKey issuerKey)
            throws GeneralSecurityException, IOException {
        String namePrefix = "CN=tickgraph " + clusterId + " ";
        Instant now = Instant.now();
        var extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        new X500Name(namePrefix + "CA"),
                        new BigInteger(127, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(VALIDITY)),
                        new X500Name(namePrefix + role),
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, extensions.createAuthorityKeyIdentifier(issuerKey));
    }

    private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws IOException, OperatorCreationException {
        return Pem.encodeCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
                .getEncoded());
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static String generateSecret() {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }
}
