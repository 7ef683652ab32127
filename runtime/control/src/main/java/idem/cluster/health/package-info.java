/**
 * Finds the nodes that have failed. Four neighbours watch each node ({@code FailureDetector}), and accuse it when it is
 * silent. The leader challenges whoever is accused, and puts all who don't answer into one verdict ({@code CutDetector}),
 * which takes effect once the control group has committed it. The voters watch the leader as well, and hold an election when
 * most of them miss it. A wrong verdict costs time, and is reversed at the node's next answer.
 *
 * <p>All of it runs on the network's loop, and counts time in that loop's ticks. So a node that is paused, starved or
 * behind with its packets holds that against nobody.
 */
package idem.cluster.health;
