package forktree.crac;

/** What org.crac registers on behalf of one of the program's own resources. */
public interface Resource {
    void beforeCheckpoint(Context context) throws Exception;

    void afterRestore(Context context) throws Exception;
}
