package rowlock;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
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

  Link(Stream stream, String address, ChannelCredentials credentials, String resumes) {
    this.stream = stream;
    channel = NettyChannelBuilder.forTarget(address, credentials).maxInboundMessageSize(Integer.MAX_VALUE).disableRetry().build();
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
    String why = "node " + channel.authority() + ": " + (status.getCause() != null ? status.getCause() : status.getDescription());
    stream.failed(this, new RowlockException(Failure.newBuilder().setCode(status.getCode().value()).setMessage(why).build()));
  }
}
