package idem.verifier.vectorizer.ir;

/** Its message tells a user why a loop stays scalar, in a clause such as "it makes an array". */
public final class NotVectorizable extends RuntimeException {
    public NotVectorizable(String reason) {
        super(reason, null, false, false);
    }
}
