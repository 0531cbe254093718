package forktree.crac;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/** The resources that a program has registered. As under CRaC, being registered does not keep one alive. */
public final class Context {
    private final List<WeakReference<Resource>> registered = new ArrayList<>();
    private int sweepAt = 64;

    Context() {
    }

    public synchronized void register(Resource resource) {
        if (!Core.awaitCheckpoint()) {
            return;
        }
        registered.add(new WeakReference<>(resource));
        if (registered.size() >= sweepAt) {
            registered.removeIf(reference -> reference.get() == null);
            sweepAt = Math.max(sweepAt, 2 * registered.size());
        }
    }

    /** Returns them in the order of their registration. */
    synchronized List<Resource> resources() {
        List<Resource> alive = new ArrayList<>();
        for (WeakReference<Resource> reference : registered) {
            Resource resource = reference.get();
            if (resource != null) {
                alive.add(resource);
            }
        }
        return alive;
    }
}
