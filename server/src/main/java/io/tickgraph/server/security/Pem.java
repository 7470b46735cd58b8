package io.tickgraph.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tickgraph.api.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** PEM text of X.509 certificates and PKCS #8 elliptic-curve keys. */
final class Pem {
    private Pem() {}

    static String encodeCertificate(byte[] der) {
        return encodeBlock("CERTIFICATE", der);
    }

    static String encodeKey(PrivateKey key) {
        return encodeBlock("PRIVATE KEY", key.getEncoded());
    }

    static X509Certificate decodeCertificate(String pem) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(pem.getBytes(US_ASCII)));
        } catch (GeneralSecurityException exception) {
            throw new InvalidInputException(
                    "The cluster's credentials have an invalid PEM certificate: " + exception.getMessage(), exception);
        }
    }

    static PrivateKey decodeKey(String pem) {
        try {
            byte[] der = Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
        } catch (GeneralSecurityException | IllegalArgumentException exception) {
            throw new InvalidInputException("The cluster's credentials have an invalid PEM private key", exception);
        }
    }

    private static String encodeBlock(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
