package rowlock;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import javax.net.ssl.SSLContext;
import rowlock.v1.LocksOuterClass.Answers;
import rowlock.v1.LocksOuterClass.Commands;
import rowlock.v1.LocksOuterClass.Failure;

/** One RPC of Locks.Stream, on a connection of its own. */
final class Link extends ClientCall.Listener<Answers> {
  private static final Metadata.Key<String> RESUMES = Metadata.Key.of("rowlock-stream", Metadata.ASCII_STRING_MARSHALLER);
  private static final MethodDescriptor<Commands, Answers> METHOD =
      MethodDescriptor.newBuilder(ProtoUtils.marshaller(Commands.getDefaultInstance()), ProtoUtils.marshaller(Answers.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING).setFullMethodName("rowlock.v1.Locks/Stream").build();

  private final Stream stream;
  private final ManagedChannel channel;
  private final ClientCall<Commands, Answers> rpc;
  private volatile Throwable handshakeFailure; // gRPC sees only that the connection has closed

  Link(Stream stream, String address, SSLContext tls, String resumes) {
    this.stream = stream;
    var builder = NettyChannelBuilder.forTarget(address).usePlaintext().maxInboundMessageSize(Integer.MAX_VALUE).disableRetry();
    if (tls != null) Tls.beneath(builder, tls, address, failure -> handshakeFailure = failure);
    channel = builder.build();
    rpc = channel.newCall(METHOD, CallOptions.DEFAULT);
    Metadata headers = new Metadata();
    headers.put(RESUMES, resumes);
    rpc.start(this, headers);
    rpc.request(1);
  }

  void send(Commands batch) {
    rpc.sendMessage(batch);
  }

  void close() {
    channel.shutdownNow();
  }

  @Override
  public void onMessage(Answers answers) {
    stream.heard(this, answers);
    rpc.request(1);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    close();
    Throwable cause = status.getCause() != null ? status.getCause() : handshakeFailure;
    String why = "node " + channel.authority() + ": " + (cause != null ? cause : status.getDescription());
    stream.failed(this, new RowlockException(Failure.newBuilder().setCode(status.getCode().value()).setMessage(why).build()));
  }
}
