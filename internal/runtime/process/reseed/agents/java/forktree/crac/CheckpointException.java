package forktree.crac;

/** org.crac uses this package only if it has a class of this name. */
public final class CheckpointException extends Exception {
    private static final long serialVersionUID = 1;
}
