/** Keeps Idem's own open bugs in sight, as tests that run and are expected to fail. */
@NullMarked
package idem.bugs;

import org.jspecify.annotations.NullMarked;
