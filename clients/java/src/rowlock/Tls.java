package rowlock;

import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.function.Consumer;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;

/** Mutual TLS, by the JDK's own engine. */
public final class Tls {
  private static final EventLoopGroup LOOPS = new NioEventLoopGroup(0, new DefaultThreadFactory("rowlock-tls", true));
  private static final char[] NO_PASSWORD = {};

  private Tls() {}

  /** Reads a client's folder of certificates: ca.crt, tls.crt, and tls.key in PKCS #8. */
  public static SSLContext fromFolder(Path folder) throws IOException, GeneralSecurityException {
    KeyStore own = emptyStore(), authorities = emptyStore();
    Certificate[] chain = certificates(folder.resolve("tls.crt"));
    byte[] key = Base64.getMimeDecoder().decode(Files.readString(folder.resolve("tls.key")).replaceAll("-----.*-----", ""));
    own.setKeyEntry("own", KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(key)), NO_PASSWORD, chain);
    for (Certificate authority : certificates(folder.resolve("ca.crt"))) authorities.setCertificateEntry("ca" + authorities.size(), authority);

    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(own, NO_PASSWORD);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  /** Puts TLS beneath a channel that gRPC takes to be in clear. Its own TLS needs a Netty with ALPN, which Debian 12's is not. */
  static void beneath(NettyChannelBuilder channel, SSLContext context, String address, Consumer<Throwable> handshakeEnded) {
    URI node = URI.create("//" + address);
    channel.eventLoopGroup(LOOPS).channelFactory(() -> {
      var tls = new SslHandler(engine(context, node));
      tls.handshakeFuture().addListener(handshake -> handshakeEnded.accept(handshake.cause()));
      var socket = new NioSocketChannel();
      socket.pipeline().addFirst(tls);
      return socket;
    });
  }

  private static SSLEngine engine(SSLContext context, URI node) {
    SSLEngine engine = context.createSSLEngine(node.getHost(), node.getPort());
    engine.setUseClientMode(true);
    var parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS"); // without this, the host's name is not checked
    parameters.setApplicationProtocols(new String[] {"h2"});
    engine.setSSLParameters(parameters);
    return engine;
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }

  private static Certificate[] certificates(Path file) throws IOException, GeneralSecurityException {
    return CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(Files.readAllBytes(file))).toArray(Certificate[]::new);
  }
}
