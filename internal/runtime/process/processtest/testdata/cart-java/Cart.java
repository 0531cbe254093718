import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.apache.catalina.startup.Tomcat;

/** Counts a buyer's items in one of Tomcat's own sessions. */
public class Cart extends HttpServlet {
    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response) throws IOException {
        var session = request.getSession();
        int items = session.getAttribute("items") instanceof Integer before ? before + 1 : 1;
        session.setAttribute("items", items);
        response.getWriter().print(items);
    }

    public static void main(String[] args) throws Exception {
        var tomcat = new Tomcat();
        tomcat.setBaseDir("/tmp/tomcat");
        tomcat.setPort(Integer.parseInt(System.getenv("PORT")));
        tomcat.getConnector();
        var context = tomcat.addContext("", null);
        Tomcat.addServlet(context, "cart", new Cart());
        context.addServletMappingDecoded("/add", "cart");
        tomcat.start();
        tomcat.getServer().await();
    }
}
