/** One program that the check accepts, whose graph and behaviour come from a seed. It starts in {@link idem.fuzzer.maze.Maze}. */
package idem.fuzzer.maze;
