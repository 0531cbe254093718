<p>price <?= $_GET["show"] * 7 ?></p>
