/** Small programs that the check must accept, neutralise or refuse. {@link idem.corpus.Corpus} lists them. */
package idem.corpus;
