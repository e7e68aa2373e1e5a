import io.github.ledgerlog.Client;
import io.github.ledgerlog.LedgerException;
import io.github.ledgerlog.v1.*;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Runs the commands of cases.txt from standard input. Its arguments are the addresses and the directory of certificates. */
public class Driver {
  static final int WINDOW = 5000; // transfers of a flood that may await their receipts

  static Client ledger;

  public static void main(String[] args) throws IOException {
    ledger = Client.connect(args[0], Path.of(args[1]));
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ");
      try {
        System.out.println(switch (words[0]) {
          case "connect" -> {
            ledger.close();
            var options = Client.Options.DEFAULT.withName(words[1]).withTimeout(Duration.ofSeconds(Long.parseLong(words[2])));
            ledger = Client.connect(args[0], Path.of(args[1]), options.withLogId(words.length > 3 ? words[3] : null));
            yield "ok";
          }
          case "balance" -> ledger.account(words[1]).map(account -> "" + account.getBalance()).orElse("none");
          case "lookup" -> ledger.lookup(words[1]).map(found -> name(found.getOutcome())).orElse("none");
          case "remaining" -> "" + ledger.read(GetHoldRequest.newBuilder().setHold(Ref.newBuilder().setId(words[1])).build(), GetHoldResponse.parser())
              .getHold().getRemainder().getLegs(0).getAmount();
          case "latest" -> "" + ledger.read(ActivityRequest.newBuilder().setAccount(words[1]).build(), ActivityResponse.parser()).getLines(0).getChange();
          case "flood" -> flood(Integer.parseInt(words[1]), words[2], words[3]);
          default -> Arrays.stream(line.split("; ")).map(each -> submit(each.split(" "))).toList().stream()
              .map(result -> result.handle((receipt, error) -> describe(error)).join()).collect(Collectors.joining("; "));
        });
      } catch (LedgerException error) {
        System.out.println(describe(error));
      }
    }
  }

  static CompletableFuture<Receipt> submit(String... words) {
    Operation.Builder operation = Operation.newBuilder();
    switch (words[0]) {
      case "open" -> operation.getOpenAccountBuilder().setId(words[1]).setCurrency(words[2]).setOverdraft(Long.parseLong(words[3]));
      case "transfer" -> operation.getTransferBuilder().setId(words[1]).setDebit(words[2]).setCredit(words[3]).setAmount(Long.parseLong(words[4]));
      case "hold" -> operation.getTransactionBuilder().setId(words[1])
          .addLegs(Leg.newBuilder().setDebit(words[2]).setCredit(words[3]).setAmount(Long.parseLong(words[4])))
          .getHoldBuilder().getExpiresBuilder().setSeconds(1L << 32);
      case "capture" -> operation.getAdjustBuilder().setId(words[1]).setHold(Ref.newBuilder().setId(words[2]))
          .addChangesBuilder().setCapture(Long.parseLong(words[3]));
      case "freeze" -> operation.getAmendBuilder().setId(words[1]).setAccount(words[2]).setDebitsBlocked(true);
      default -> throw new IllegalArgumentException(words[0]);
    }
    return ledger.submit(operation.build(), words.length > 5 ? OptionalLong.of(Long.parseLong(words[5])) : OptionalLong.empty());
  }

  static String flood(int count, String debit, String credit) {
    var waiting = new ArrayDeque<CompletableFuture<Receipt>>();
    var positions = new HashSet<Long>();
    for (int i = 0; i < count; i++) {
      waiting.add(submit("transfer", Client.newId(), debit, credit, "1"));
      if (waiting.size() == WINDOW) {
        positions.add(waiting.remove().join().getPosition());
      }
    }
    waiting.forEach(result -> positions.add(result.join().getPosition()));
    return positions.size() + " applied";
  }

  static String name(Outcome outcome) {
    return outcome.name().substring("OUTCOME_".length());
  }

  static String describe(Throwable error) {
    if (error instanceof LedgerException.Declined declined) {
      return "Declined " + name(declined.receipt().getOutcome());
    }
    return error == null ? "applied" : error.getClass().getSimpleName();
  }
}
