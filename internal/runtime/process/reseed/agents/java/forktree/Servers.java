package forktree;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.jar.JarFile;

/** Patches HTTP servers as they are loaded, so that they call {@link Echo} before an answer's header and after its end. */
final class Servers implements ClassFileTransformer {
    private static final String JDK = "sun/net/httpserver/";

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
            if (name.startsWith(JDK) && Servers.class.getClassLoader() != null) { // in a replica
                String jar = Servers.class.getProtectionDomain().getCodeSource().getLocation().getPath();
                jvm.appendToBootstrapClassLoaderSearch(new JarFile(jar));
            }
            Class<?> echo = Class.forName("forktree.Echo", false, loader); // not every loader lets its classes see the agent's
            if (name.startsWith(JDK)) {
                Agent.open(jvm, Class.forName("com.sun.net.httpserver.HttpServer", false, loader), "sun.net.httpserver", echo);
            }
            return patch.verified().apply(original);
        } catch (IOException | ReflectiveOperationException e) {
            return null; // each request gets a connection of its own
        }
    }

    private static Patch patchFor(String name) {
        switch (name) {
            case "org/apache/coyote/http11/Http11Processor":
                return new Patch().echoBefore("prepareResponse()V", "tomcat").echoAfter("endRequest()V", "tomcatEnded");
            case "org/eclipse/jetty/server/Response":
                return new Patch().echoBefore("newResponseMetaData()Lorg/eclipse/jetty/http/MetaData$Response;", "jetty");
            case "org/eclipse/jetty/server/HttpConnectionFactory":
                return new Patch().echoSecondArgument(
                        "newConnection(Lorg/eclipse/jetty/server/Connector;Lorg/eclipse/jetty/io/EndPoint;)Lorg/eclipse/jetty/io/Connection;", "lendJetty");
            case "org/eclipse/jetty/server/HttpConnection":
                return new Patch().echoBefore("onCompleted()V", "renewJetty");
            case JDK + "HttpExchangeImpl":
                return new Patch().echoBefore("sendResponseHeaders(IJ)V", "jdk");
            case JDK + "ServerImpl$Exchange":
                return new Patch().echoAfter("run()V", "jdkEnded");
            default:
                return null;
        }
    }
}
