/**
 * The memory in which requests wait: blocks of words, in pages that are used again and again. A block is named by a number,
 * so a queue can grow and shrink without allocating, and without storing a reference into an old object. Either would give
 * the garbage collector work in proportion to the number of channels. See journal/queues-in-blocks.md.
 */
package idem.engine.blocks;
