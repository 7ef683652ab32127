package idem.examples.turnover;

import idem.examples.common.Scramble;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What each customer has spent, kept in one of the ways that a programmer might choose. */
public interface Accounts {
    /** Adds a sale, and returns a number that depends on the customer's earlier ones. Customers first come in order. */
    long add(int customer, int amount);

    /** Hashes every account, in any order: a program's {@code HashMap} does not iterate as the plain loop's does. */
    long checksum();

    static Accounts inLayout(int layout) {
        return switch (layout) {
            case 0 -> new Hashed(new HashMap<>());
            case 1 -> new Named(new HashMap<>());
            case 2 -> new Named(new TreeMap<>());
            case 3 -> new Listed(new ArrayList<>());
            case 4 -> new Nested(new HashMap<>());
            default -> throw new IllegalArgumentException("layout must be from 0 to 4, and is " + layout);
        };
    }

    record Account(int visits, long spent) {
        Account plus(Account other) {
            return new Account(visits + other.visits, spent + other.spent);
        }
    }

    /** A record for each card number, which every sale replaces. */
    record Hashed(Map<Long, Account> byCard) implements Accounts {
        @Override
        public long add(int customer, int amount) {
            return byCard.merge(Scramble.mix(customer), new Account(1, amount), Account::plus).spent;
        }

        @Override
        public long checksum() {
            long sum = 0;
            for (Map.Entry<Long, Account> entry : byCard.entrySet()) {
                sum += Scramble.mix(entry.getKey() + entry.getValue().spent * entry.getValue().visits);
            }
            return sum;
        }
    }

    final class Tab {
        private int visits;
        private long spent;
    }

    /** An object for each name, which every sale changes in place. */
    record Named(Map<String, Tab> byName) implements Accounts {
        @Override
        public long add(int customer, int amount) {
            Tab tab = byName.computeIfAbsent("customer-" + customer, _ -> new Tab());
            tab.visits++;
            tab.spent += amount;
            return tab.spent;
        }

        @Override
        public long checksum() {
            long sum = 0;
            for (Map.Entry<String, Tab> entry : byName.entrySet()) {
                sum += Scramble.mix(entry.getKey().hashCode() + entry.getValue().spent * entry.getValue().visits);
            }
            return sum;
        }
    }

    /** A list of records. */
    record Listed(List<Account> byCustomer) implements Accounts {
        @Override
        public long add(int customer, int amount) {
            if (customer == byCustomer.size()) {
                byCustomer.add(new Account(0, 0));
            }
            Account account = byCustomer.get(customer).plus(new Account(1, amount));
            byCustomer.set(customer, account);
            return account.spent;
        }

        @Override
        public long checksum() {
            long sum = 0;
            for (Account account : byCustomer) {
                sum += Scramble.mix(account.spent * account.visits);
            }
            return sum;
        }
    }

    /** For each household of a few customers, a list with an array for each. */
    record Nested(Map<Integer, List<long[]>> byHousehold) implements Accounts {
        private static final int HOUSEHOLD = 4;

        @Override
        public long add(int customer, int amount) {
            List<long[]> members = byHousehold.computeIfAbsent(customer / HOUSEHOLD, _ -> new ArrayList<>());
            if (customer % HOUSEHOLD == members.size()) {
                members.add(new long[2]);
            }
            long[] visitsAndSpent = members.get(customer % HOUSEHOLD);
            visitsAndSpent[0]++;
            visitsAndSpent[1] += amount;
            return visitsAndSpent[1];
        }

        @Override
        public long checksum() {
            long sum = 0;
            for (List<long[]> members : byHousehold.values()) {
                for (long[] visitsAndSpent : members) {
                    sum += Scramble.mix(visitsAndSpent[0] * visitsAndSpent[1]);
                }
            }
            return sum;
        }
    }
}
