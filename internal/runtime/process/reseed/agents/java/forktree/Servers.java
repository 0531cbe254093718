package forktree;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.jar.JarFile;

/** Patches HTTP servers as they are loaded, so that they call {@link Echo} before they write an answer's header. */
final class Servers implements ClassFileTransformer {
    private static final String JDK = "sun/net/httpserver/HttpExchangeImpl", JETTY = "org/eclipse/jetty/server/HttpConnection",
            JETTY_SEND = "send(Lorg/eclipse/jetty/http/MetaData$Response;ZLjava/nio/ByteBuffer;ZLorg/eclipse/jetty/util/Callback;)V";

    private final Instrumentation jvm;

    Servers(Instrumentation jvm) {
        this.jvm = jvm;
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] original) {
        Patch patch = patchFor(String.valueOf(name));
        if (patch == null) {
            return null;
        }
        try {
            if (name.equals(JDK) && Servers.class.getClassLoader() != null) { // in a replica
                String jar = Servers.class.getProtectionDomain().getCodeSource().getLocation().getPath();
                jvm.appendToBootstrapClassLoaderSearch(new JarFile(jar));
            }
            Class<?> echo = Class.forName("forktree.Echo", false, loader); // not every loader lets its classes see the agent's
            byte[] patched = patch.verified().apply(original);
            if (name.equals(JETTY)) {
                echo.getMethod("renewsJettyOf", ClassLoader.class).invoke(null, loader);
            }
            return patched;
        } catch (IOException | ReflectiveOperationException e) {
            return null; // each request gets a connection of its own
        }
    }

    private static Patch patchFor(String name) {
        switch (name) {
            case "org/apache/coyote/http11/Http11Processor":
                return new Patch().echoBefore("prepareResponse()V", "tomcat");
            case "org/eclipse/jetty/server/Response":
                return new Patch().echoBefore("newResponseMetaData()Lorg/eclipse/jetty/http/MetaData$Response;", "jetty");
            case JETTY:
                return new Patch().echoBefore("onCompleted()V", "renewJetty").echoBefore("fillRequestBuffer()I", "checkJetty")
                        .echoBefore("abort(Ljava/lang/Throwable;)V", "checkJetty").echoBefore(JETTY_SEND, "checkJetty");
            case JDK:
                return new Patch().echoBefore("sendResponseHeaders(IJ)V", "jdk");
            default:
                return null;
        }
    }
}
