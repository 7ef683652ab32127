package claims;

import java.io.IOException;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** Makes the tables in the current folder, runs the queries on Spark or DuckDB, or compares a result with DuckDB's. */
public final class Peers {
    private static final int ROUNDS = Integer.getInteger("rounds");
    private static final int POLICIES = 1_000_000;
    private static final Map<String, String> QUERIES = Map.of(
            "GroupBy", "select policy as id, sum(loss) as loss from claims group by policy",
            "Join", "select region as id, sum(loss * share) as loss from claims join policies on policy = id group by region");

    private interface Query {
        void run() throws SQLException;
    }

    public static void main(String[] arguments) throws IOException, SQLException {
        if (arguments[0].equals("spark")) {
            spark(arguments[1]);
            return;
        }
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duck = connection.createStatement()) {
            duck.execute("set threads = " + Runtime.getRuntime().availableProcessors());
            switch (arguments[0]) {
                case "generate" -> generate(duck, Long.parseLong(arguments[1]));
                case "duckdb" -> duckDb(duck, arguments[1]);
                default -> check(duck, arguments[1]);
            }
        }
    }

    /** A sixth of the claims are for one policy, and the rest thin out towards the last. */
    private static void generate(Statement duck, long rows) throws SQLException {
        duck.execute(("copy (select (pow(hash(i) / pow(2, 64), 8) * %d)::bigint as policy, exp(hash(i, 1) / pow(2, 64) * 14) as loss"
                        + " from range(%d) r(i)) to 'input/claims.parquet'").formatted(POLICIES - 1, rows));
        duck.execute(("copy (select i as id, (hash(i) %% 40)::bigint as region, (1 + hash(i, 1) %% 100) / 100 as share"
                        + " from range(%d) r(i)) to 'input/policies.parquet'").formatted(POLICIES));
    }

    private static void spark(String query) throws IOException, SQLException {
        try (SparkSession spark = SparkSession.builder()
                .master("local[*]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.log.level", "ERROR")
                .config("spark.sql.autoBroadcastJoinThreshold", "100m")
                .getOrCreate()) {
            time("Spark", query, () -> {
                for (String table : List.of("claims", "policies")) {
                    spark.read().parquet("input/" + table + ".parquet").createOrReplaceTempView(table);
                }
                spark.sql(QUERIES.get(query)).write().mode("overwrite").parquet("spark");
            });
        }
    }

    private static void duckDb(Statement duck, String query) throws SQLException {
        for (String table : List.of("claims", "policies")) {
            duck.execute("create view " + table + " as from 'input/" + table + ".parquet'");
        }
        time("DuckDB", query, () -> duck.execute("copy (" + QUERIES.get(query) + ") to 'expected.parquet'"));
    }

    /** The systems add in different orders, so their last digits differ. */
    private static void check(Statement duck, String files) throws SQLException {
        ResultSet wrong = duck.executeQuery("select count(*) from 'expected.parquet' e full join '" + files
                + "' a using (id) where not coalesce(abs(a.loss / e.loss - 1) < 1e-9, false)");
        if (!wrong.next() || wrong.getLong(1) > 0) {
            throw new IllegalStateException(files + " differs from DuckDB's result");
        }
    }

    private static void time(String system, String name, Query query) throws SQLException {
        System.out.print(name + " on " + system + ":");
        for (int round = 0; round < ROUNDS; round++) {
            long startNs = System.nanoTime();
            query.run();
            System.out.printf(" %.1f", (System.nanoTime() - startNs) / 1e9);
        }
        System.out.println(" s");
    }
}
