package rowlock;

import io.grpc.Context;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import rowlock.RowlockException.Kind;
import rowlock.v1.LocksOuterClass.Answer;
import rowlock.v1.LocksOuterClass.Answers;
import rowlock.v1.LocksOuterClass.Command;
import rowlock.v1.LocksOuterClass.Commands;
import rowlock.v1.LocksOuterClass.Renew;

/**
 * All the transactions at one node. While that is silent the stream dials again, and moves to the first link that answers.
 * The node sees to it that nothing is lost or done twice.
 */
final class Stream {
  /** A command that has no answer yet. Trust counts from when it was first sent, by Clock. */
  record Pending(Command command, long sent, CompletableFuture<Answer> answer) {}

  // Time is counted in ticks, of which a pause of this process gets only one. So that is not held against the node.
  private static final long TICK_MS = 100;
  private static final long REDIAL_EVERY_MS = 200;
  private static final long AWAY_AFTER_MS = 1500;
  private static final long LAST_CHANCE_MS = 1000; // for so long before a lease ends, a node that is away is dialled as often as at first
  private static final long GIVE_UP_AFTER_MS = 4000; // on calls, and on a dial
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int USUAL_BATCH_BYTES = 1 << 14;
  private static final int MAX_RENEWALS = 4; // that are out

  private final String address;
  private final SSLContext tls; // or null
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor(work -> {
    Thread thread = new Thread(work, "rowlock");
    thread.setDaemon(true);
    return thread;
  });

  private final Map<Long, Txn> members = new HashMap<>();
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private final Queue<Command> unsent = new ArrayDeque<>();
  private final Map<Link, Long> dials = new HashMap<>(); // with the nowMs of each
  private Link link;
  private String name = "";
  private long lastId, lastTxn, received, renewals;
  private long nowMs, heardAtMs; // this clock stands still while the stream is idle
  private int restarts; // how often it has left a silent link since the node last caught up
  private long lastResent; // the id of the last command before the latest move
  private boolean cutOff; // the node last said that it is, from its cluster
  private long cutOffMs;
  private long longestLeaseMs; // since it was last idle
  private boolean retired;
  private RowlockException ended;

  Stream(String address, SSLContext tls) {
    this.address = address;
    this.tls = tls;
    synchronized (this) { // or the failure of the dial could end the stream between the two
      dial();
      sender.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  static void checkLength(Command.Builder command) {
    if (command.build().getSerializedSize() > MAX_BATCH_BYTES) throw new RowlockException(Kind.LIMIT, "a request may have 1 MiB: name fewer keys at once");
  }

  /** Returns the number for a new transaction, whose first command must follow under the same lock. */
  synchronized long join(Txn txn) {
    longestLeaseMs = Math.max(longestLeaseMs, txn.leaseMs());
    members.put(++lastTxn, txn);
    return lastTxn;
  }

  synchronized void leave(long txn) {
    members.remove(txn);
  }

  synchronized Pending send(Command.Builder command) {
    Pending sent = new Pending(command.setId(++lastId).build(), Clock.nanos(), new CompletableFuture<>());
    if (ended != null) {
      sent.answer.completeExceptionally(ended);
      return sent;
    }
    pending.put(lastId, sent);
    if (unsent.isEmpty()) sender.execute(this::flush);
    unsent.add(sent.command);
    return sent;
  }

  Answer await(Pending sent, long withinNanos) throws InterruptedException {
    try {
      return sent.answer.get(withinNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      cancel(sent);
      throw Deadline.passed();
    } catch (ExecutionException e) {
      throw ((RowlockException) e.getCause()).here();
    } catch (InterruptedException e) {
      cancel(sent);
      throw e;
    }
  }

  /** Reports whether new transactions had better begin elsewhere. If so, the stream ends with its last. */
  synchronized boolean retireIfAway() {
    retired |= ended != null || !name.isEmpty() && (nowMs - heardAtMs >= AWAY_AFTER_MS || stranded());
    return retired;
  }

  synchronized boolean hasEnded() {
    return ended != null;
  }

  void close() {
    List<CompletableFuture<RowlockException>> releases;
    synchronized (this) {
      releases = List.copyOf(members.values()).stream().map(txn -> txn.abort("the client has been closed")).toList();
    }
    releases.forEach(CompletableFuture::join);
    end(new RowlockException(Kind.ABORTED, "the client has been closed"));
  }

  synchronized void heard(Link from, Answers answers) {
    if (dials.remove(from) != null) moveTo(from, answers.getStream());
    if (from != link) return;
    closeDials(nowMs);
    heardAtMs = nowMs;
    cutOff = answers.getCutOff();
    if (!cutOff) cutOffMs = 0;
    received += answers.getAnswersCount();
    answers.getAnswersList().forEach(this::take);
  }

  synchronized void failed(Link from, RowlockException why) {
    if (from == link) link = null;
    else if (dials.remove(from) == null) return;
    if (why.kind() == Kind.ABORTED || name.isEmpty() || idle()) end(why);
  }

  private boolean idle() {
    return members.isEmpty() && pending.isEmpty();
  }

  private synchronized void dial() {
    // The caller may be serving a gRPC request, whose end or deadline would cancel an RPC that is begun in its context.
    Context.ROOT.run(() -> dials.put(new Link(this, address, tls, name), nowMs));
  }

  private void closeDials(long throughMs) {
    dials.forEach((dial, atMs) -> {
      if (atMs <= throughMs) dial.close();
    });
    dials.values().removeIf(atMs -> atMs <= throughMs);
  }

  private void moveTo(Link next, String named) {
    if (link != null) {
      link.close();
      restarts++;
    }
    lastResent = lastId;
    link = next;
    name = named;
    unsent.clear();
    pending.values().forEach(sent -> unsent.add(sent.command));
    flush();
  }

  /** Sends at least one batch, since even an empty one renews the leases. */
  private synchronized void flush() {
    if (link == null) return;
    do {
      Commands.Builder batch = Commands.newBuilder().setReceived(received);
      for (int bytes = 0; !unsent.isEmpty(); batch.addCommands(unsent.remove())) {
        bytes += unsent.element().getSerializedSize();
        if (bytes > USUAL_BATCH_BYTES && batch.getCommandsCount() > 0) break;
      }
      link.send(batch.build());
    } while (!unsent.isEmpty());
  }

  private void take(Answer answer) {
    RowlockException failure = answer.hasFailure() ? new RowlockException(answer.getFailure()) : null;
    Pending sent = pending.remove(answer.getId());
    Txn txn = members.get(sent == null ? answer.getEnded() : sent.command.getTxn());
    if (txn != null && failure != null && (sent == null || failure.endsTransaction())) txn.end(failure);
    if (sent == null) return; // it was a verdict
    if (answer.getId() > lastResent) restarts = 0;
    if (txn != null) txn.trust(sent.sent, answer.getTrustMs());
    if (sent.command.hasRenew()) renewals--;
    for (int i = 0; i < answer.getRenewedCount(); i++) {
      Txn renewed = members.get(answer.getRenewed(i));
      if (renewed != null) renewed.trust(sent.sent, answer.getRenewedMs(i));
    }
    if (failure == null) sent.answer.complete(answer);
    else sent.answer.completeExceptionally(failure);
  }

  private void cancel(Pending sent) {
    send(Command.newBuilder().setCancel(sent.command.getId()));
  }

  // Even a client's only address may be a balancer, and lead to another node.
  private boolean stranded() {
    return cutOffMs >= AWAY_AFTER_MS;
  }

  private synchronized void tick() {
    if (ended != null) return;
    if (cutOff) cutOffMs += TICK_MS; // also while idle, since such a node may refuse every call at once
    if (idle()) {
      longestLeaseMs = 0;
      if (retired) end(new RowlockException(Kind.UNAVAILABLE, "node " + address + " was away"));
      return;
    }
    long silentMs = nowMs - heardAtMs;
    nowMs += TICK_MS;
    if (!name.isEmpty()) {
      renew();
      closeDials(nowMs - GIVE_UP_AFTER_MS);
      long everyMs = silentMs < AWAY_AFTER_MS || aLeaseEndsBy(silentMs + LAST_CHANCE_MS) ? REDIAL_EVERY_MS : AWAY_AFTER_MS;
      long bearableMs = Math.max(1, restarts) * REDIAL_EVERY_MS; // the route may be too thin to carry one frame any sooner
      if (silentMs % everyMs == 0 && (silentMs >= bearableMs || link == null)) dial();
      if (silentMs > 0 || stranded()) List.copyOf(members.values()).forEach(txn -> txn.bear(silentMs, stranded()));
    }
    if (silentMs >= GIVE_UP_AFTER_MS) giveUp(silentMs);
  }

  private boolean aLeaseEndsBy(long silentMs) {
    return members.values().stream().anyMatch(txn -> txn.leaseMs() <= silentMs);
  }

  private void renew() {
    if (renewals < MAX_RENEWALS && !members.isEmpty()) {
      renewals++;
      send(Command.newBuilder().setRenew(Renew.getDefaultInstance()));
    } else {
      flush();
    }
  }

  private void giveUp(long silentMs) {
    RowlockException why = new RowlockException(Kind.UNAVAILABLE, "node " + address + " has not answered");
    for (Pending sent : List.copyOf(pending.values())) {
      if (sent.command.getTxn() != 0 && sent.answer.completeExceptionally(why)) cancel(sent);
    }
    if (silentMs > longestLeaseMs || name.isEmpty()) end(why);
  }

  /** Fails all that is left. The node releases it when its leases end. */
  private synchronized void end(RowlockException why) {
    if (ended != null) return;
    ended = why;
    sender.shutdown();
    closeDials(nowMs);
    if (link != null) link.close();
    link = null;
    List.copyOf(members.values()).forEach(txn -> txn.end(why));
    pending.values().forEach(sent -> sent.answer.completeExceptionally(why));
  }
}
